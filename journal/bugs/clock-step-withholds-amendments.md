# After a server's clock is set back, the shop's changes reach no member

- **Found by** a model that tested this round's code and wrote none of it. 0.5.0 has it too.
- **Symptom.** A clock that was 10 minutes fast is corrected. A buyer that the shop then adds to a group has no film after 150 s, and says `complete`.
- **Cause.** The coordinator stored the time of the next amendment as `UnixNano`, which drops Go's monotonic reading.
- **Fix.** It is a `Host.LocalTime`. A search for other durations that pass through `Unix` found none.
- **Test.** `TestAmendmentDelayFollowsTheLocalTime`
