# A resumed server spent an expired loan

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A coordinator that had borrowed 80% was suspended for 7 s, and then reached its members before the origin. The servers sent 117-119% of the budget.
- **Cause.** Loans were timed by the monotonic clock, which stops during a suspend. An origin that borrows had the same fault.
- **Fix.** A borrower compares that clock with the time since boot and the wall clock every 50 ms. After a gap it drops every loan that began before it, also one whose answer arrives later.
- **Cost.** A forward step of the wall clock costs a loan until its renewal, within 1.5 s.
- **Tests.** `TestResumedBorrowerReturnsToItsBaseShare`
