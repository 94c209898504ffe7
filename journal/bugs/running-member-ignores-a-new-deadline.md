# A running member ignored a new deadline

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A named member got no assist, and had 36% at the deadline.
- **Cause.** The download, the origin client and the uneven swaps each kept a copy of the header, and only a new content replaced those.
- **Fix.** The download holds the current header, and the others read it. Restarting the origin clients would have cost 120,000 handshakes at once. Only the uneven swaps start again, because donor and recipient derive one timetable from the deadline.
- **Test.** `TestRunningDownloadFollowsANewDeadline`
