# Several packs used up the descriptors

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Eight preloaded packs had 996 files open, and paused with "too many open files".
- **Cause.** Each store had its own cache of 256 handles.
- **Fix.** The caches of a member share one `HandlePool`, which evicts the least recently used file of any. Dividing the capacity by the number of packs was rejected, since only one pack downloads at a time.
- **Test.** `TestCachesOfOnePoolShareItsCapacity`
- **Cost.** One mutex for the handles of all packs.
