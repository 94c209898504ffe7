package changelog

import "pollen/internal/protocol/embargo"

// PersonalKey returns the key of NewReaderKeys.
func (k *Keys) PersonalKey() embargo.Key { return k.personal }

// NewReaderKeys returns keys that read Payload.Personal, for a dashboard that must not have the operator's key. They must not be used to sign.
func NewReaderKeys(personal embargo.Key) *Keys { return &Keys{personal: personal} }
