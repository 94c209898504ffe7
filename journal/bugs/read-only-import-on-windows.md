# Windows did not import a read-only file

A model that read the code and wrote none of it found it. It syncs only a writable handle, and the test was skipped there. The attribute is now cleared until the file is open, and then restored. Test: `TestReadOnlyFileIsImportedAndCorrected`, run under Wine.
