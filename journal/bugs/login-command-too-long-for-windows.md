# The command at login exceeded Windows's 260 characters

A model that compared 0.5.0 with public documentation, and wrote none of the code, found it. It had 262 for a user's directory of 22 characters. What Windows then starts was not observed.

**Cause:** it repeated five default flags.

**Fix:** it has only the flags that are set, and a longer command is refused with its remedy.

**Test:** `TestCommandAtLoginOmitsDefaults`.

**Cost:** None.
