# A pack with a damaged source blocked every later pack

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** One source file of the earlier pack was deleted. After 60 s the member had no file of either pack.
- **Cause.** The earliest pack that needed pieces was current, whether or not it could get any.
- **Fix.** If every origin fails, one states that its source is damaged or missing, and nothing has arrived for 15 s, the later packs go first for up to 2 minutes. A timeout alone was rejected: a member in the origin's queue for its first piece would lose its turn.
- **Cost.** A restored source is noticed up to 2 minutes later while another pack is being fetched, and each new attempt takes 15 s from that pack.
- **Test.** `TestPackWithADamagedSourceBlocksNoOther`
