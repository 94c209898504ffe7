# A recovery replaced the hold of a server that was restarting

A model that tested recovery and wrote none of the code found it. `recover` said nothing of that server, the film opened, and a removed juror got the pack.

The cause and the fix are in [missed-catalog-undoes-hold.md](missed-catalog-undoes-hold.md). In addition, `recover` names the servers that do not answer and holds every scheduled release, which the operator must schedule again. It does not refuse, because a lost server never answers. Test: `TestRecoveryHoldsReleasesThatASilentServerMayHaveHeld`.
