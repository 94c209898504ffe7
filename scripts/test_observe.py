"""Tests of the pair balance that observe.py computes."""

import unittest
from pathlib import Path

import observe

GIVER, TAKER = 1, 2


def build_event(nanoseconds: int, kind: int, sequence: int) -> observe.Event:
    partner = GIVER if kind == observe.BLOCK_RECEIVED else TAKER
    return observe.Event(nanoseconds, content=1, sequence=sequence, piece=sequence, other_piece=0, partner=partner, offset=0, length=1, kind=kind)


def compute_peak_balance(sent_sequences: list[int], arrived_count: int, wipe_times: list[int]) -> float:
    """The giver starts one unpaid transfer every 10 ns, of which the first arrived_count reach the taker."""
    sent = [build_event(10 * index, observe.BLOCK_SENT, sequence) for index, sequence in enumerate(sent_sequences)]
    arrived = [build_event(event.nanoseconds + 1, observe.BLOCK_RECEIVED, event.sequence) for event in sent[:arrived_count]]
    member = observe.Member(Path(), observe.Result())
    member.number = TAKER
    member.check_partners(arrived, {GIVER: sent}, {GIVER: wipe_times})
    return member.result.maxima["pair balance"]


class PairBalanceTest(unittest.TestCase):
    def test_resent_transfer_counts_once(self) -> None:
        self.assertEqual(compute_peak_balance([1, 2, 1, 2], 4, []), 2)

    def test_transfer_that_never_arrives_counts(self) -> None:
        self.assertEqual(compute_peak_balance([1, 2, 3, 4], 2, []), 4)

    def test_number_that_is_reused_after_a_wipe_counts_again(self) -> None:
        self.assertEqual(compute_peak_balance([1, 2, 1, 2], 4, [15]), 4)
