# An update that could not be finished stopped the pack

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With the server down, eight members had no partner for the pack and stayed at 46% to 48% for 120 s.
- **Cause.** A session for a build replaced the pair's session for a pack, and a small swarm keeps idle partners for good.
- **Fix.** An idle session for a build ends if a pack looks for partners. Both sides then refuse the build for 16 idle intervals: with only one side backing off, the other's next dial would replace the pack's session before it was refused. A refused dial that has replaced a session backs off as long.
- **Not done.** A stream's session never yields. A broadcaster's pause of seconds would otherwise cost the viewers their partners.
- **Cost.** In a small swarm, a pair can learn of a build's new piece up to 16 intervals late.
- **Test.** `TestBuildWithNothingToSwapLeavesThePairToThePack`
