# The independent check counted no repayment of a piece with several blocks

- **Symptom.** `exercise_embargo.py` reported that both members of a pair had given each other about 400 pieces too many.
- **Cause.** `observe.py` kept only events at offset 0, to count a transfer once. The event of a received piece has the offset of its last block, so it was dropped unless the piece had one block. The run had pieces of 64 KiB.
- **Fix.** The filter applies only to blocks. The same run on real processes then made 62,211 checks, with a largest balance of 2.
