# One stray byte garbled every accent of a UTF-8 track

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `DÃ©jÃ` in 40 cues because of a copyright sign in the credits, or status 422 after a byte-order mark.
- **Cause.** One invalid byte selected the legacy encoding for the file.
- **Fix.** A file is UTF-8 unless its invalid bytes outnumber its valid characters beyond ASCII. Invalid bytes are replaced.
- **Test.** `TestTextInItsLanguagesEncoding`
