# A `pollen.toml` within its size limit hung every command

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** With 70,000 sections or 110,000 unknown keys, `apply` gave no answer in 20 s.
- **Cause.** Pack names were compared in pairs, and the decoder's time is quadratic in the number of keys.
- **Fix.** Names are compared through a map, and a linear pass refuses more than 2,000 keys before decoding. The largest valid configuration has under 400.
- **Test.** `TestParseRefusesInputThatWouldTakeTooLong`
