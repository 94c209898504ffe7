# "The Last Sample" was taken for an extra of another film

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** It had no entry, and "The Trailer" lost its poster.
- **Cause.** A space also began the suffixes `trailer` and `sample`.
- **Fix.** Without a hyphen, such a name is an extra only beside its film or in a film's directory. A video that is named like its directory never is.
- **Test.** `TestFindFilms`, "title like an extra"
