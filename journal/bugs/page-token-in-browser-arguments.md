# The page's token was in the browser's arguments

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** On Linux other local users can read a process's arguments, and the token gives access to the member's page.
- **Cause.** `pollen start` passed the whole address to `xdg-open`, and `pollen watch` the player's.
- **Fix.** The browser gets an address that redirects once, within 10 minutes. On Linux it is refused to a socket of another user than Pollen's or root, so that reading it first gains nothing; macOS has no such check. Windows hides arguments from other users, and is unchanged. A private file that redirects was rejected, because sandboxed browsers cannot read it.
- **Cost.** A browser that takes over 10 minutes to open, or runs as another user, needs the printed address.
- **Tests.** `TestBrowserArgumentsHaveNoTokenAndWorkOnce`, `TestOwnerOfAClientSocketIsFoundInBothAddressFamilies`
