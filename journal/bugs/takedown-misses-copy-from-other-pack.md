# A takedown left a retained copy in another pack

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A film moved from a clear pack to an embargo in another, and was taken down there. Its retained clear copy stayed.
- **Cause.** Only the concealed digest was signed.
- **Fix.** Every form is signed ([one account](takedown-of-both-paths-leaves-clear-copy.md)).
- **Test.** `TestTakedownCoversEveryFormOfItsContents`
