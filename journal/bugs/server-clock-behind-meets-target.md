# A server's clock that was behind made late members punctual

- **Found by** a model that tested the servers with wrong clocks and wrote none of the code.
- **Cause.** [Only a finish time in the future](server-clock-ahead-makes-members-late.md) was corrected.
- **Fix.** When the member's clock and the server's come to agree, the later of their two finish times counts.
- **Cost.** A member whose own clock was ahead when it finished can become late, [if the server's clock may also have been set](corrected-member-clock-makes-member-late.md).
- **Test.** `TestServersClockThatWasBehindMakesNobodyPunctual`
