# A killed `publish --release-at 2h` cannot be repeated unchanged

A model that tested 0.5.0 and wrote none of the code found it. The command was killed between its entry and the delivery. Its repetition was refused, because the embargo had another time, and no server got the pack.

**Fixed:** the repetition now [delivers the entry](../log-delivery.md) before it runs, so what its refusal says is in force.

**Left:** it still exits with 1, and asks to omit `--release-at`. A time from now differs at each run. Keeping the earlier time silently would release a film before the time that the command line states, and taking the later one would undo a hold or a new schedule (`TestLimitRepeatedPublicationWithATimeFromNowIsRefused`).
