# A later format of the member's state was misread

A model that tested upgrades and wrote none of the code found it. `pollen keys 2` was read as version 1, and a ledger of a later version was called damaged, with the advice to delete it.

Neither reader looked at the number. Both now refuse a later one and name it. Tests: `TestKeysOfALaterFormatAreRefused`, `TestLaterFormatIsNotCalledDamaged`.
