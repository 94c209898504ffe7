# The operator's clock ended an embargo

- **Found by** a model that tested the operator's commands and wrote none of the code, by reading the code.
- **Symptom.** With the operator's clock past the release time, a changed film was published in the clear although no server had released the key.
- **Cause.** An embargo counted as ended once its time had passed on the machine that ran the command.
- **Fix.** It ends when the key is known to be released. If it is overdue and no server answers, new files still go under its key, which does no harm if that is out.
- **Test.** `TestClockAloneEndsNoEmbargo`
