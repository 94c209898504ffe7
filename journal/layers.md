# Layers, and the packages of the operator

## Problem

The only test of imports said that a member imports no server. The import graph had more faults:

| Importer | Imported | For |
|---|---|---|
| `origin`, `live/broadcast` | `operator`, `operator/config` | `Directory`, and the types `Size`, `Rate` and `Budget` |
| `operator`, `origin` | `server/egress` | The account of the egress total |
| Three packages of `protocol` | `transport`, which imports `protocol` | `Conn` and `Endpoint` |
| `platform/ledger`, `platform/trace` | `protocol` | `MemberID` and the ledger's positions |
| `operator/forecast`, the dashboard | `testbed/scenario`, `testbed/report` | The audience's description, and percentiles |

The package `operator` had 40 files and 5,293 lines. `Directory` had 162 methods, and each could reach the log's mutex, views and markers.

## Layers

| Option | Result |
|---|---|
| List the present faults as exceptions | Not taken: such a list grows, and says nothing of the design |
| Move `operator/config` down whole | One changed import path, but an origin would still link the parser of `pollen.toml` to print a size |
| Type parameters for the ledger and the trace, so that they stay in `platform` | They would have one instance each. Both formats belong to the protocol |
| **Chosen:** move each shared part to the lowest layer that can hold it | 291 files changed, nearly all in import paths and qualifiers. Only the origin needed an interface, of 10 methods |

The layers are one ascending list, so a server may import a member's package. The coordinator does, to compute a shortfall with the member's own code.
The test parses files instead of asking `go list`, which would omit those of other platforms. It skips test files, since a test of the origin needs an operator
directory. Packages of test helpers are in the top layer, so no product code can import one.

## The operator's packages

The first plan was one package for each command, around a bare log. It failed on `commit`: every entry, whichever command writes it, must
assign the egress account, record released keys and refuse an order pattern that names a hidden file. Hooks would let a caller forget
one. So these stay in `operator`, with the log, its checkpoints, the keys and the records that servers read. The shop's writer and the join of
branches stay too, because they write entries in other ways than `Update`.

| Package | Lines |
|---|---|
| `operator` | 2,882, in 23 files. `Directory` has 112 methods, 54 of them exported |
| `publish` | 1,290 |
| `takedown` | 649 |
| `packhistory`, which both use | 169 |
| `keyrelease`, `recovery`, `pathset` | 154, 65, 49 |

`operator` imports `roster`, so the commands on members take an interface of four methods. The others take `*operator.Directory`; an interface of
a dozen methods with one implementation would only repeat it. Each test moved with its command. Those of the log and of recovery need
markers and storages, and reach them through `export_test.go`.

A variable called `takedown` hides the package of that name. The compiler found each case.
