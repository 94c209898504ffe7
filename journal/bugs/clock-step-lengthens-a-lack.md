# A server's clock that was briefly ahead made a member late

- **Found by** seed 5260 of `TestVerdictIsNeverWrongUnderFaults` (simulated).
- **Symptom.** A member registered while the server's clock was 16 s ahead. It finished 14 s before the deadline during an outage, and was late when it returned.
- **Cause.** It counted on from that time, so its lack seemed to last until after the deadline. The step itself did not span the deadline, so the dashboard ignored it.
- **Fix.** The last time of a period that has ended counts less by the largest step before the deadline. That of the current period needs no correction, since the coordinator limits it by its own clock.
- **Tests.** The two rows with "briefly ahead" in `TestOutcomeNeedsEvidence`

Seed 6116 of the history with a second dashboard showed the reverse. The other server's clock was over a minute behind for one second, between two polls, and a completion 11 s after the deadline got a punctual receipt.
The member's lack had lasted longer than that receipt allows, and such a contradiction now makes it unknown ("briefly behind" in `TestOutcomeNeedsEvidence`). A coordinator could instead report its own steps, but that would make every member unknown.
