# The handover sent pieces that slow members held

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `lab-200` cost 1.45 origin copies, and 1.28 in 0.4.0. No log line showed why.
- **Cause.** A sample asks the fastest members, and so missed the slow holders.
- **Fix.** Further members are asked before a piece is sent again, and the log names handovers ([figures](../extra-copies.md)).
- **Test.** `TestPieceThatAMemberOutsideTheSampleHoldsIsNotSentAgain`
- **Cost.** Among over 48 members a handover begins up to 0.75 s later. A confirmation takes up to 33 kB of the budget.
