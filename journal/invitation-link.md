# An invitation as a link

A member unpacked an archive, started the program, found the mail again, copied 249 characters, pasted them and confirmed.
The aim was one link, without a secret in any server's log, and without giving web pages a way to control the program.

## Which link

| Option | Result |
|---|---|
| `pollen:TOKEN` in the mail | It does nothing before the program is installed, which is when members first need it |
| `https://PAGE/?TOKEN`, or a short code that a server resolves | The secret is in access logs, and a code needs a web service that knows every invitation |
| `https://PAGE/#TOKEN`, whose page calls the program on loopback | It needs a fixed port and a method without the page's token, which every other web page could call too |
| `https://PAGE/#TOKEN`, whose page links to `pollen:TOKEN` | Chosen. The page is static, the fragment is never sent, and the browser asks before it starts a program |

The page's address is a setting of its own, `invitation_page`. `client_download_url` exists, but may name any page, with analytics
that read the fragment. It is in the catalog, which the shop follows. That costs each member at most 205 bytes with each whole catalog.

The first plan added a column `pollen_link` and a field `link`. That doubles the secrets in a mail merge, and its size: 2,000,000
rows would have needed another gigabyte of limit. The parser already ignored any text around a token, so the link simply replaces
the invitation everywhere, in two calls.

The page does not check the token. A second checksum routine in JavaScript would only move the message about a cut link one click earlier.

## What mail does to it

The parser dropped everything but letters and digits. That already covered line breaks, quoted-printable, quotation marks, appended
tracking parameters and redirect services that wrap the link. It failed where a break inside the link becomes `%20`, `%0D%0A` or
`%E2%80%8B`, whose digits and letters stayed, and the browser itself encodes a fragment that way. Percent escapes are now dropped first, also nested ones.
The cases are constructed from those formats; no real mail program was run.

Two leaks are beyond the link: a mail service's click tracking copies the whole link to its server, and a program that encodes the `#`
itself sends the token to the page's host. The manual says to turn the first off.

## Consent

Any web page can open `pollen:` with an invitation of its own making, under any festival's name, signed by its own key. A signature
therefore authenticates nothing before the first join. The page says that the name is a claim, and shows the server, which the mail template names too. After
a join there is one fact: whether the key is the current organizer's.

- A link only stores its text in memory. The next page that loads takes it, once, and previews it as if it had been pasted.
- Replacing an invitation needs a ticked box beside the button, so that a click aimed at the previous page cannot do it. The first
  version asked only for another organizer's link. But any member has a valid invitation of the same organizer to send.
- The link of the running invitation just opens the page. Members use the mail as a bookmark.
- The preview contacts the servers in the link before consent, since only they have the name and the size. They learn the member's address.

## The command

`pollen start LINK` was the obvious form. The link would then stay in the arguments of a process that runs for days, where other users can read it,
and a restart after an update would replay it. `pollen open` is a client that lives for about a second if the program runs, and starts it detached otherwise.
On Windows a link can close the quotation marks of `"%1"`, so the registered command ends with `--`.

| System | Registration | Found |
|---|---|---|
| Linux | A desktop entry, and `xdg-mime default` | `xdg-open` splits `Exec` at spaces itself where it knows no desktop, so only arguments that need it are quoted |
| Windows | `HKCU\Software\Classes\pollen` | Wine 8 does not merge that key into `HKEY_CLASSES_ROOT`, as Windows does. With the key copied to `HKLM`, `start pollen:…` reached a running program, and started a stopped one whose unpacked copy was deleted |
| macOS | An AppleScript application, compiled at the start | A link arrives as an Apple event, which needs cgo. This has never run; the page always offers **Copy** too |

A start with `--no-browser` registers nothing, so that a service or a test does not take the user's links.
