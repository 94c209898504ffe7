# The start of the encoder during an outage was not counted

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** If the broadcaster was down when the encoder started, viewers counted neither the first segments nor an interruption.
- **Cause.** Listed segments are not sent, and a stream without a segment had no position from which to count.
- **Fix.** The first range then states a restart. That is an interruption only for a viewer that opened the stream in an earlier epoch.
- **Test.** `TestEncoderThatStartsWhileTheBroadcasterIsDownIsAnInterruption`.
- **Cost.** None.
