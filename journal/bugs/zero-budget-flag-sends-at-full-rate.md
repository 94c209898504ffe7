# A budget flag of zero sent at the signed rate

A model that tested input limits and wrote none of the code found it. `serve --budget 0B/s` served the whole pack, because zero also meant that the flag was absent.

The flag is now refused, as a budget of zero in `pollen.toml` is. Test: `TestServerRefusesABudgetOfZero`.

**Cost.** A script that passed zero for the signed budget must omit the flag.
