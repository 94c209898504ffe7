# The only server stayed outdated after new keys

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. After `key revoke`, `key issue` and a restart, it served members but failed `/readyz` until any command ran.

A server with a revoked key rightly gets no log, and nothing else could give it one. Both commands already said so, and named `pollen apply`. The manual's procedure lacked that step, and now has it.
