"""Both members of a pair copy a backup of the same run over their ledger during an outage of the server, and reboot.

Expected: neither gives more than 2 pieces beyond those that it has received.
"""

import shutil

import ledger_restore

ledger_restore.check_pair_bound(shutil.copy2, shutil.copy2)
