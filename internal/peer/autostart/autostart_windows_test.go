package autostart

import "testing"

func TestEnableAndDisable(t *testing.T) {
	const argument = `--profile=C:\Users\Zoë Lee\pollen`
	if IsEnabled() {
		t.Skip("this user starts Pollen at login")
	}
	if err := Enable([]string{`C:\My Programs\Start Pollen.exe`, argument}); err != nil || !HasArgument(argument) || HasArgument(`--profile=C:\Users`) {
		t.Errorf("Enable: %v, HasArgument = %t", err, HasArgument(argument))
	}
	if err := Disable(); err != nil || IsEnabled() {
		t.Errorf("Disable: %v, IsEnabled = %t", err, IsEnabled())
	}
}
