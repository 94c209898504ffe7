# A release time on the night of a clock change was guessed

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** In Europe/London, "2036-10-26 01:30" silently became the later of the two, and "2036-03-30 01:30" became 02:30.
- **Cause.** `time.ParseInLocation` picks an instant for such a time without an error.
- **Fix.** `ParseTime` counts the instants that have that local time, and asks for a UTC offset unless there is one. `--at 1M`, which meant one minute, is refused for the same reason.
- **Test.** `TestParseTimeRefusesALocalTimeThatDoesNotOccurOnce`, `TestDurationThatMayBeMonthsIsRefused`
