# After a lost log, a new embargo took a copy of a held film

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Every copy of the log had lost a held pack, and `recover` took its embargo from a member's catalog. The same film was then published under a new embargo without a question, and opened at that one's time.
- **Cause.** Only the pack's record has the digests of its files, and their absence counted as "no such film".
- **Fix.** While a pending embargo's files are unknown, new contents outside it need their own path, as a known copy would. That includes public ones, which `--outside-embargo "*"` opened in any other pack. Publishing the held pack again ends this.
- **Test.** `TestNewContentsNeedTheirPathWhileAHeldFilmsRecordIsLost`. The case "lost record" of `TestNewEmbargoDeclaresItsFiles` expected the former behaviour; it now expects the refusal, and the same results after the declaration.
- **Cost.** More declarations after such a loss.
