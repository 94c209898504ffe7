"""A ticket shop that compares each answer of the API with its own model."""

import json
import random
import time
import urllib.error
import urllib.request
import uuid
from http.client import HTTPException
from typing import Any

import observe

from together.machines import Record

API_URL = "http://127.0.0.1:7443/v1"
RETRY_TIMEOUT = 120  # seconds


class ShopClient:
    """Each client has its own addresses, and waits for an answer before its next request, so every answer is determined."""

    def __init__(self, name: str, token: str, seed: int, record: Record) -> None:
        self.name, self.token, self.random, self.record = name, token, random.Random(seed), record
        self.accounts: dict[str, dict[int, bool]] = {}  # whether each member of an address is revoked
        self.writes: list[tuple[str, dict[str, Any], str, dict[str, Any]]] = []

    def send_request(self, path: str, body: dict[str, Any] | None = None, key: str = "") -> dict[str, Any]:
        """Repeats the request as the manual says. No request of this client may be refused."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        request = urllib.request.Request(f"{API_URL}/{path}", json.dumps(body).encode() if body else None, headers)
        end = time.time() + RETRY_TIMEOUT
        while time.time() < end:
            try:
                with observe.HTTP_CLIENT.open(request, timeout=5) as reply:
                    status, text = reply.status, reply.read().decode()
            except urllib.error.HTTPError as error:
                status, text = error.code, error.read().decode()
            except (OSError, HTTPException) as error:
                status, text = 0, str(error)
            self.record.record_event("shop", path=path, body=body, key=key, status=status, answer=text)
            self.record.counts[f"shop: status {status}"] += 1
            if status not in (0, 429, 503):
                break
            time.sleep(0.5)
        self.record.record_check("shop: request succeeds", status == 200, f"{path} {body}: {status} {text}")
        return dict(json.loads(text))

    def send_write(self, path: str, **body: Any) -> dict[str, Any]:
        key = str(uuid.uuid4())
        answer = self.send_request(path, body, key)
        self.writes.append((path, body, key, answer))
        return answer

    def sell_ticket(self) -> tuple[str, dict[str, Any]]:
        email = f"{self.name}-{len(self.accounts)}@example.org"
        answer = self.send_write("invitations", email=email)
        self.record.record_check("shop: first sale is new", answer["is_new"], email)
        self.accounts[email] = {answer["member"]: False}
        return email, answer

    def revoke_address(self, email: str) -> None:
        members, valid = self.accounts[email], self.list_valid_members(email)
        answer = self.send_write("revocations", email=email)
        self.record.record_check("shop: revocation names the valid members", sorted(answer["members"]) == valid, f"{email}: {answer}")
        members.update(dict.fromkeys(members, True))

    def list_valid_members(self, email: str) -> list[int]:
        return sorted(number for number, is_revoked in self.accounts[email].items() if not is_revoked)

    def check_address(self, email: str) -> None:
        actual = {member["member"]: member["is_revoked"] for member in self.send_request(f"members?email={email}")["members"]}
        self.record.record_check("shop: lookup has every confirmed write", actual == self.accounts[email], f"{email}: {actual}, not {self.accounts[email]}")

    def send_random_request(self) -> None:
        email = self.random.choice(list(self.accounts)) if self.accounts else ""
        action = self.random.choice(["sale"] * 4 + ["lookup", "repetition"] * 3 + ["device", "replacement", "refund"]) if email else "sale"
        if action == "sale":
            self.sell_ticket()
        elif action == "repetition":
            path, body, key, answer = self.random.choice(self.writes)
            self.record.record_check("shop: repetition gets the same answer", self.send_request(path, body, key) == answer, f"{path} {key}")
        elif action == "lookup" or not self.list_valid_members(email) or len(self.accounts[email]) > 8:
            self.check_address(email)
        elif action == "refund":
            self.revoke_address(email)
        elif action == "device":
            self.accounts[email][self.send_write("devices", email=email)["member"]] = False
        else:
            issued = self.send_write("replacements", email=email)["invitations"]
            self.record.record_check("shop: each device is replaced", len(issued) == len(self.list_valid_members(email)), email)
            self.accounts[email] = dict.fromkeys(self.accounts[email], True) | {invitation["member"]: False for invitation in issued}


def check_accounts(clients: list[ShopClient], record: Record) -> None:
    numbers = [number for client in clients for members in client.accounts.values() for number in members]
    record.record_check("shop: no member number is issued twice", len(numbers) == len(set(numbers)), f"{len(numbers)} members")
    for client in clients:
        for email in client.accounts:
            client.check_address(email)
