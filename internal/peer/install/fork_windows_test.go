package install

func lockForks() (unlock func()) { return func() {} }
