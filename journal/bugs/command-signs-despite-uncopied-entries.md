# A command signed although a server had shown later entries

A model that tested 0.5.0 and wrote none of the code found it. It was a lead, by reading.

**Cause:** a failed pull was only logged.

**Fix:** the command keeps the stated heads, and refuses to sign unless its storage has them. `recover` counts that server as silent.

**Test:** `TestCommandRefusesWhileAServerHasAnEntryThatItCannotSend`.

**Cost:** None.
