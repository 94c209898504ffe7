# A first total omitted a replaced first origin

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** The first of two origins sent 20.5 MB without a total, and a machine with another name replaced it. Under a first total of 40 MB, all three sent 150% of it.
- **Cause.** The survivor had [the removed origin's count](first-total-omits-removed-first-origin.md), but did not pass it on to the new first origin.
- **Fix.** An origin's status and its lease requests carry the counts that it has recorded before the total. The status covers a survivor that is off by then, and the request a replacement that starts afterwards.
- **Limit.** Only the 16 highest counts are passed on, so that a request keeps the size that earlier releases accept.
- **Test.** `TestFirstTotalIncludesAReplacedFirstOrigin`
