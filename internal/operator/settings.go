package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"

	"pollen/internal/operator/config"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/textfile"
	"pollen/internal/protocol/changelog/bucket"
)

// settingsFile is the pollen.toml of a transaction.
type settingsFile struct {
	// text is to be signed. found is that of the file, or nil if it is absent.
	text, found []byte
}

// CheckApplied returns an error if pollen.toml has settings that are not in the
// catalog. A server calls it at startup, so that a lowered budget is never
// silently ignored.
func (d *Directory) CheckApplied() error {
	signed := d.own.Load().Catalog
	base, _ := d.readBaseSettings() // A server's copy has none.
	isUnedited := base != nil && bytes.Equal(base, d.configText)
	if signed != nil && !isUnedited && !reflect.DeepEqual(d.Config.ApplyTo(*signed), *signed) {
		return fmt.Errorf("%s differs from the signed catalog; run \"pollen apply\" on the machine that has the operator key", d.getPath(ConfigFileName))
	}
	return nil
}

// LoadConfig reads pollen.toml again or, on a machine without one, the text that was last signed.
// A copy that a release without a log has left never overrides that text.
func (d *Directory) LoadConfig() (config.Config, error) {
	text, err := d.readConfigText()
	if err != nil {
		return config.Config{}, err
	}
	path, signedText := d.getPath(ConfigFileName), d.State().Records[state.SettingsRecord]
	if text != nil && (signedText == nil || !d.hasFormerFiles()) {
		return config.Parse(path, text)
	}
	signed, err := config.Parse(path, signedText)
	if former, formerErr := config.Parse(path, text); err == nil && formerErr == nil {
		d.keepLocalSources(&signed, former)
	}
	return signed, err
}

// keepLocalSources gives signed each source_directory of former for which it names none that this machine has.
func (d *Directory) keepLocalSources(signed *config.Config, former config.Config) {
	selectSource := func(name string) string {
		location := signed.FindPack(name).SourceDirectory
		if _, err := os.Stat(d.resolveSource(location)); location != "" && err == nil || bucket.IsURL(location) {
			return location
		}
		return cmp.Or(former.FindPack(name).SourceDirectory, location)
	}
	packs := map[string]config.Pack{}
	for _, named := range []map[string]config.Pack{former.Packs, signed.Packs} {
		for name := range named {
			packs[name] = config.Pack{SourceDirectory: selectSource(name), Order: signed.FindPack(name).Order}
		}
	}
	signed.SourceDirectory, signed.Packs = selectSource(""), packs
}

// readConfigText returns nil if pollen.toml is absent.
func (d *Directory) readConfigText() ([]byte, error) {
	text, err := textfile.ReadFile(d.getPath(ConfigFileName), textfile.MaxTOMLSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// setConfigText sets Config, unless it is already that of text.
func (d *Directory) setConfigText(text []byte) error {
	if d.configText != nil && bytes.Equal(text, d.configText) {
		return nil
	}
	parsed, err := config.Parse(d.getPath(ConfigFileName), text)
	if err == nil {
		d.Config, d.configText = parsed, text
	}
	return err
}

// readSettings sets Config to the edited pollen.toml, or to the signed one of current if the file is absent or has not been edited.
func (d *Directory) readSettings(current *state.State) (settingsFile, error) {
	found, err := d.readConfigText()
	if err != nil {
		return settingsFile{}, err
	}
	base, err := d.readBaseSettings()
	if errors.Is(err, fs.ErrNotExist) {
		base, err = d.own.Load().Records[state.SettingsRecord], nil
	}
	settings, signed := settingsFile{found, found}, current.Records[state.SettingsRecord]
	switch {
	case err != nil:
		return settings, err
	case signed == nil, bytes.Equal(found, signed):
	case found == nil, bytes.Equal(found, base):
		settings.text = signed
	case !bytes.Equal(signed, base):
		return settings, fmt.Errorf(`%s has been edited, but newer settings have been signed elsewhere; rename it, repeat this command to get those, and then repeat your edit`, d.getPath(ConfigFileName))
	}
	return settings, d.setConfigText(settings.text)
}

// writeSettings follows the signature of settings.text. It leaves a pollen.toml that has been edited meanwhile.
func (d *Directory) writeSettings(settings settingsFile) error {
	if !bytes.Equal(settings.text, settings.found) {
		if found, err := d.readConfigText(); err != nil || !bytes.Equal(found, settings.found) {
			return err
		}
		if err := disk.WriteFile(d.getPath(ConfigFileName), settings.text, 0o644); err != nil {
			return err
		}
	}
	return d.writeBaseSettings(settings.text)
}
