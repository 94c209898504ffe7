# The shop refused ordinary JSON

A model that tested 0.5.0 and wrote none of the code found it. A number as a column, PHP's `[]` for no columns, a tab after a name and a postal address of two lines each got status 400.

**Cause:** columns had to be strings, and white space counted as control characters.

**Fix:** numbers and Booleans count as their text, an empty array as an empty object, and a member number may be a string. Text with a tab or a line break has its white space collapsed. Other text stays, so earlier requests keep their hashes.

**Test:** `TestOrdinaryJSONOfAShopIsAccepted`.

**Cost:** None.
