# A takedown left the clear copy of an encrypted film

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A film was in the clear in one pack and under embargo in another. Both were taken down and confirmed, and the clear copy stayed.
- **Cause.** Contents have a plain digest, and a concealed one for each embargo. A takedown signed only the form at its own path.
- **Fix.** The plan decides on plain digests, and then signs every public digest that a stored version has for them. Contents that were only ever encrypted still reveal no plain digest.
- **Cost.** Each form counts against the 2,000 files.
- **Test.** `TestTakedownCoversEveryFormOfItsContents`
