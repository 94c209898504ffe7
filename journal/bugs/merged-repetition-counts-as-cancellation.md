# A takedown that a full merge dropped counted as a real cancellation

- **Found by** a model that read `recover.go`. It was not shown on the real programs.
- **Cause.** If a merge exceeds the catalog's size, `recover` cancels each missed takedown that was repeated. It set neither a time nor `CoveringMask`, so the deadline verdict took the files for restored at an unknown time.
- **Fix.** The entry names the repetition as its cover, as it does when the operator repeats a takedown.
- **Test.** `TestRepeatedTakedownThatARecoveryCancelsRestoresNoFile`
