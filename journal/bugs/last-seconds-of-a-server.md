# The verdict guessed what a server did in its last seconds

- **Found by** the control of a model's script for unlinked coordinators, on real processes, and by reading.
- **Symptom.** Four members finished at a coordinator that was cut off, stopped and removed within 10 s of its last page. They were late, and the target was missed. Likewise, a correction or a takedown that reached only a server which then stopped did not count.
- **Cause.** Two rules of thumb, added to avoid "unknown": a coordinator's last 10 s before its removal were no gap, and a refused connection counted as an answer.
- **Fix.** Both rules are deleted. A gap lasts from a coordinator's last page until its removal, and only an answer, a command or the log's storage closes the terms.
- **Rejected.** A last page at a clean stop: the coordinator may start again unheard. A provisional verdict after a refusal: it would be wrong until it was corrected.
- **Regression.** Another model found that a second `pollen serve` stopped at once when both its roles were removed, so it sent no further page, and every absent member was unknown. Its coordinator now runs 5 s longer, within the share of an unlisted one. That alone failed at 131 B/s, where two handshakes preceded the next page, so a coordinator also sends one at its removal, and says so in it (`TestRemovalOfASecondServeLeavesNoUnusedInvitationUnknown`).
- **And again.** Its test failed in 4 of 72 runs. Running for 30 s instead of 5 did not help, since the link timed out first, and neither did forwarding the log later. The origin's connections closed in the same instant, which is charged without a wait, and the page then waited for that debt. They now close 2 s later. 1 of 800 runs still failed, which was not traced.
- **Cost.** If a coordinator stops before it is removed, or in the 2 s after that, members without a receipt or an observed lack can be unknown. A server with only its keys has no verdict while another is stopped, until any command runs.
- **Tests.** "may have finished at a coordinator in the seconds before its removal" in `TestOutcomeNeedsEvidence`, `TestStoppedServerIsNoEvidence`
