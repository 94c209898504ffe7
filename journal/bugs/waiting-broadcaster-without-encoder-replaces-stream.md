# A broadcaster without an encoder replaced a working one

- **Found by** a model that tested the live fixes on the real programs and wrote none of the code.
- **Symptom.** After an 8 s outage of the broadcaster on air, one that was waiting for its encoder went on air with padding. The working one exited.
- **Cause.** The wait ended at any failure of the other broadcaster, although the waiting one had no segment.
- **Fix.** It waits until its encoder works, or the other stream has ended or expired.
- **Cost.** If the other broadcaster is dead, viewers get no padding meanwhile, as with a standby.
- **Test.** `TestPrimaryWithoutAnEncoderGoesOnAirOnlyAfterTheOtherStreamEnds`. It replaces a test that required the faulty rule.
