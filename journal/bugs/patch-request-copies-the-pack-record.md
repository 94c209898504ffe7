# Each request for a patch copied the record of the whole pack

- **Found by** a model that ran [120,000 emulated members](../whole-audience.md) against real servers, with a pack of 40 GB.
- **Symptom.** After a correction, the origins spent 42% of their processor time in `HasPackRecord`. The first round of requests had not ended after 4 minutes, and 4,311 members had their patch.
- **Cause.** The check joined the chunks of the record, 5 MB of piece hashes, and discarded them: 600 GB for one request of each member. Earlier runs had small packs.
- **Fix.** It looks up the record's name.
- **Cost.** None.
- **Test.** `TestCheckForAPackRecordCopiesNothing`
