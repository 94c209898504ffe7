# The shortage on ext4 with bigalloc was understated

- **Found by** a model that tested an earlier release on real file systems and wrote none of the code.
- **Symptom.** 700 thumbnails needed 31 MB more, and the member asked for 3 MB.
- **Cause.** The allocation unit was capped by the block size of `statfs`, which is 4 KiB although a cluster has 128 KiB.
- **Fix.** On ext4 the allocated size of the marker decides alone.
- **Test.** `TestAllocationUnitOfBigallocIsItsCluster`, which needs root.
- **Cost.** None.
