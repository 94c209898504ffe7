# The copy that starts at login had no probation

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** A member who logged out during the probation of a build that reaches no coordinator stayed on that build for good.
- **Cause.** The build replaced the login copy in its first moment, and the former build is kept only beside the updated program.
- **Fix.** The login copy is replaced once the probation has seen a coordinator. Until then the older copy starts the updated program, which resumes the probation.
- **Test.** `TestLoginCopyIsReplacedOnlyAfterTheProbation`.
- **Cost.** If the updated program is deleted before its first contact, the former build starts without a trial. A first copy that is made during a probation still has none.
