# The stream occupied every pair of a small audience

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** Ten simulated viewers held 40% of a pack of 3 MiB after 150 s of a stream, and six 63%. Without a stream, six completed within 50 s on half the budget.
- **Cause.** A pair has one session, for one content, and the stream had priority without a condition. Where every member was a partner for the stream, only the origin's grants added to the pack.
  The first guess was that idle sessions block the pairs, but these are busy.
- **Fix.** A viewer that has needed no grant for a whole deadline lets the packs have up to a third of its sessions. Each side decides alone, so there is no new message: a dial for a pack replaces the
  stream's session, and a viewer that runs short dials for the stream, which replaces any other as before.
- **Rejected.** Two contents in one session: a pair's swaps are ordered, so a piece of the pack would delay those of the stream. Ending a session of the stream whenever the pack has a free slot: most
  viewers of a ceremony are complete, and only the coordinator's candidates show which are not. A fixed number of pairs for the pack: it takes partners from a viewer that needs them.
- **Test.** `TestSmallAudienceTradesAPackWhileItWatches`, and the tests in `trade/spare_pairs_test.go`.

The product's code in virtual time, with 193 pieces, uplinks of three times the bitrate and a stream of 150 s, one run each, before the condition on the uplink. No run missed a segment.

| Viewers | Pieces held at the end of the stream, before | Last completion, before | After |
|---|---|---|---|
| 2 | All | 47 s | 47 s |
| 4 | 192-193 | 150 s | 154 s |
| 5 | 151-156 | 216 s | 115 s |
| 6 | 113-127 | 227 s | 94 s |
| 10 | 64-78 | 235 s | 95 s |
| 16 | 35-52 | 243 s | 102 s |

**The first form made viewers miss segments.** A model that tested it on real processes had eight viewers with uplinks of 1.6 times the bitrate, of which one missed 6 of 32 segments, and the pack gained nothing.
Such an uplink has no room for swaps of a pack, so the stream lost partners in vain. That case, scaled down in virtual time, with 161 pieces and one run each:

| Uplink ÷ bitrate | Missed, and pieces held, if the stream keeps every pair | With spare pairs | If it also never takes back a busy pair |
|---|---|---|---|
| 1.6 | 0; 56-61 | 8; 53-60 | 9; 49-58 |
| 2.4 | 0; 66-72 | 1; 84-91 | 5; 76-88 |
| 4 | 0; 75-83 | 0; 115-135 | 0; 121-152 |

The guess that the harm comes from the open swaps of a pair that the stream takes back was wrong. A viewer now spares pairs only while its uplink is not known to be under three times what its rendition needs,
which is about 3.5 times the bitrate. `TestViewersWithLittleUplinkMissNothingForAPack` has the first row.
That script on real processes then missed nothing at 1.6 (two runs), 3.6 and 4 times the bitrate (two runs). At 2.4, where no pair is spared, one viewer missed one segment in the only run, on a loaded machine.

- **Cost.** Viewers with less uplink than that still trade no pack with each other in a small audience. A small audience has up to a third fewer partners for the stream while it also downloads. Up to four viewers keep every pair for the stream; the origin supplies so few without an upload.
