# A second name for the first server doubled the egress

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The dashboard had 43.2 MB, and the kernel 21.6 MB.
- **Cause.** The server answered its own poll, and that answer was added to its count.
- **Fix.** The answers are summed by account, without its own.
- **Test.** `TestServerWithASecondNameIsCountedOnce`
