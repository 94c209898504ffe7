# Eight simulated histories failed

- **Found by** 13,200 new histories. None was diagnosed or tried on the real programs, so each may be a fault of the product or of its check.
- **Earlier build.** Each fails in both of two replays. All but Uneven 8401056 also fail on beb8ac8f.
- **Now.** All are fixed, each with a test of its cause, and `scripts/known_issues/regression_histories.py` replays them. NAT 8400036 was a case of [stranded members](stranded-while-origin-idles.md).

| History | Symptom |
|---|---|
| Uneven 8401056 | A pair's balance reaches 4 after both members were wiped, and the audit does not count it as the protocol's exception |
| Pack 8400893, Embargo 8400893 | A member loses 3-4 pieces in a restart, after changes of its group, corrections and a power loss |
| Live 8400077 | Two viewers play one segment twice |
| Live 8400165, Live 8300147 | Viewers count 62 of 63 segments, and 86 of 88 |
| Embargo 8400076 | A member lacks one file of 82 bytes after choices of files and reorganizations |
| NAT 8400036 | Five of 36 members do not finish, with 93% of a total spent |

Uneven 8401056 is [fixed](stale-mark-cleared-too-early.md).

The cluster load on the real programs (seed 74004) also showed a count that is too high: each of 13 viewers counted one segment more than the broadcaster had published. It has no expected failure.
