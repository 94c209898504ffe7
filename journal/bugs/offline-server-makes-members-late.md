# A server without its network made members late

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Two members restarted, finished from another origin and quit while the only coordinator was offline.
- **Cause.** The pages of the dashboard's own coordinator never stop, so it saw no outage.
- **Fix.** The time in which every other server times out and no member reports is an outage, unless another coordinator ran. A refusal shows that the network works.
- **Tests.** `TestOutcomeNeedsEvidence`
- **Cost.** A server without any other cannot tell, and an outage shorter than a poll's timeout of 20 s does not show.
