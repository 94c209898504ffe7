# No link opens if the home path has a percent sign

- **Found by** trying links with unusual home directories.
- **Cause.** The entry was correct, but GLib ignores one whose program does not exist, and checks that before it turns `%%` into `%`. Start at login had the same fault.
- **Fixed.** `env` starts such a program. Tests: `TestGioOpensALinkWithAnyHomeDirectory`, `TestGioStartsAProgramWhosePathHasAPercentSign`
- **Open.** Where it knows no desktop, `xdg-open` splits the path of the user's data directory at spaces, so it finds no entry there, whatever that contains. It also leaves quotation marks and `%%` in `Exec`, which every other reader requires. Expected failure: `TestKnownIssueGenericXdgOpenNeedsAPlainHomeDirectory`
- **Tried again.** `Exec=env -S${HOME}/pollen open %u` keeps the home path out of the entry. With `50%`, both `xdg-open` and `gio` then opened the link. With a space, `xdg-open` still found no entry, and only a system-wide one, which needs root, could help. It was not adopted: the specification reserves an unquoted `$`, so it would risk desktops that work today, and it needs GNU `env`.
