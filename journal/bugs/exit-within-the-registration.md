# A member that quit within its registration was unknown

- **Found by** reading, as the cost of [an earlier fix](abandoned-registration-hides-a-member.md).
- **Cause.** The coordinator cannot tell that close from a member that has timed out and goes on elsewhere, so it showed no exit.
- **Fix.** The member sends a last report with its exit before it closes. That report takes over from no other device, since the member never got its generation.
- **Left.** A member that is killed there is unknown, as after a kill at any time without an orderly close.
- **Test.** `TestExitWithinTheRegistrationIsAnnounced`
