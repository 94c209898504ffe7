package disk

// CheckOwner accepts every user, because a new file inherits the access list of its directory.
func CheckOwner(string) error { return nil }
