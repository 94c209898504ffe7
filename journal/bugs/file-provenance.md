# Downloaded files and the member's own are confused

Two models that tested a member's files and wrote none of the code found the bugs that link here, after [imported files became kept files](withdrawal-deletes-own-copy.md).

The lists described the current file table and the contents, not the files. An entry of `downloaded.json` ended when the table lacked it, a digest in `imported.json` never ended, and a move updated neither.

Now a file is the pack's if this member's peer has written it, and otherwise the member's own. An entry lasts as long as its file, moves with it, and is in the output directory.

It costs a second synced write when files are kept, and a read of the lists at each load and change of the selection. A member that joins again under another number and without its state counts its earlier downloads as its own files. The tests are in `internal/peer/store/provenance_test.go`.
