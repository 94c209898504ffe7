# A second encoder with the same title card is taken for a copy

- **Found by** a model that tested the fix for a standby that reads a copy, and wrote none of it. That fix caused it.
- **Symptom.** Two encoders show one title card, the standby's from 24 s later. After the primary is killed, viewers get nothing for 24 s, and count nothing.
- **Cause.** Equal bytes at equal media sequences linked the two runs, so the standby waited for its encoder to catch up. The input equals that of a copy which is 24 s late.
- **Fix.** Equal bytes link two sources only within 10 s. A later source is another encoder: it takes over at once, with an interruption.
- **Cost.** A copy that is over 10 s late repeats segments at a takeover, with an interruption, as in 0.5.0. Within 10 s, a title card can still pause the stream uncounted for that long.
- **Test.** `TestSecondEncoderWithTheSameTitleCardTakesOverAtOnce`
