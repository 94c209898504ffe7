"""Both members of a pair restore a disk image during an outage of the server, and reboot.

Expected: neither gives more than 2 pieces beyond those that it has received.
"""

import shutil
from pathlib import Path

import ledger_restore


def save_image(ledger: Path, image: Path) -> None:
    """A disk image has the contents, the file ID, which a hard link keeps, and the user's cache."""
    shutil.copytree(ledger_restore.CACHE_DIRECTORY, image.with_suffix(".cache"))
    shutil.copyfile(ledger, image)
    image.with_suffix(".link").hardlink_to(ledger)


def restore_image(image: Path, ledger: Path) -> None:
    shutil.copytree(image.with_suffix(".cache"), ledger_restore.CACHE_DIRECTORY, dirs_exist_ok=True)
    ledger.unlink()
    ledger.hardlink_to(image.with_suffix(".link"))
    shutil.copyfile(image, ledger)


ledger_restore.check_pair_bound(save_image, restore_image)
