# On Windows a member that skips files paused after a restart

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It needed 3 MB and demanded 32 MB.
- **Cause.** `AllocatedSize` was 0 for every sparse file, which on NTFS is each file that Pollen creates. Wine never reports that attribute.
- **Fix.** It reads `AllocationSize` of `FILE_STANDARD_INFO`, through a handle without data access.
- **Test.** `TestSparseFileHasItsAllocatedSize`, under Wine with the documented attribute. Nothing ran on Windows.
- **Cost.** One open for each file when the required space is measured.
