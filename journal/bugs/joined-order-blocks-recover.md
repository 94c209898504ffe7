# `recover` could not join a branch that had opened a pack and given it an order

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Each `recover` failed with "is for a group, so it can have no order", although `pollen.toml` had none, and every other command refused as outdated.
- **Cause.** The join dropped the wider audience, and adopted the settings that depended on it. An order that names only files under the winner's embargo had the same effect, by reading.
- **Fix.** It does not adopt settings with a new order for a pack that has a group or an embargo, unless that branch had the joined audience and version. The notes list them as dropped.
- **Test.** `TestJoinDropsAnOrderThatItsAudienceRulesOut`
- **Cost.** None.
