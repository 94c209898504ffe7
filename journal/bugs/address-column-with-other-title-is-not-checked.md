# Addresses were not checked in a column called "Customer Email"

A model that tested 0.5.0 and wrote none of the code found it. A first export invited a mistyped address, and gave two buyers with `n/a` one invitation.

**Cause:** only three titles counted as a column of addresses.

**Fix:** if most keys of a list have an `@`, each new key must be an address. `--new-people` confirms one that is not, and a key that is already a member stays accepted.

**Test:** `TestKeyColumnOfAddressesIsCheckedUnderAnyTitle`.

**Cost:** None.
