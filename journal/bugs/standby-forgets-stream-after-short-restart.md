# A standby forgot the stream after a short restart

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The primary took the stream back and died 1 s later. No second takeover followed.
- **Cause.** Each wait began without having seen the stream run.
- **Fix.** The checkpoint that replaced the standby counts as a running stream.
- **Cost.** None.
- **Test.** `TestStandbyTakesOverAgainFromAPrimaryThatFailsAtOnce`
