package builds

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"pollen/internal/platform/disk"
)

// keyBlockType differs from that of an operator's key, so that neither is taken for the other.
const keyBlockType = "POLLEN RELEASE KEY"

const maxKeyFileSize = 4 << 10

// CreateKey writes a new release key to path, which must not exist.
func CreateKey(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create the release key: %w", err)
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: keyBlockType, Bytes: encoded}), file.Sync(), file.Close()); err != nil {
		return nil, errors.Join(fmt.Errorf("write the release key: %w", err), os.Remove(path))
	}
	return key, nil
}

// LoadKey reads the file that CreateKey wrote.
func LoadKey(path string) (ed25519.PrivateKey, error) {
	text, err := disk.ReadFile(disk.OS{}, path, maxKeyFileSize)
	if err != nil {
		return nil, fmt.Errorf("read the release key: %w", err)
	}
	if block, _ := pem.Decode(text); block != nil && block.Type == keyBlockType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, isKey := parsed.(ed25519.PrivateKey); isKey {
			return key, nil
		}
	}
	return nil, fmt.Errorf(`%s is no release key; "pollen update create-key" writes one`, path)
}
