package systemsim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/platform/disk"
)

// runCommand runs one command of the operator, which must succeed.
func (s *swarm) runCommand(description string, command func() error) {
	defer s.beginCommand()()
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	s.logger.Info("operator command", "command", description)
	if err := command(); err != nil {
		s.evidence.addViolation(Liveness, "%s: %v", description, err)
	}
}

// applySettings replaces keys of pollen.toml, and calls sign.
func (s *swarm) applySettings(changed map[string]any, sign func() error) {
	s.runCommand(fmt.Sprint("apply ", changed), func() error { return errors.Join(s.editConfig(changed), sign()) })
}

func (s *swarm) editConfig(changed map[string]any) error {
	configPath, settings := filepath.Join(s.operator.Path, operator.ConfigFileName), map[string]any{}
	text, err := os.ReadFile(configPath)
	if err == nil {
		err = toml.Unmarshal(text, &settings)
	}
	if err != nil {
		return err
	}
	maps.Copy(settings, changed)
	if text, err = toml.Marshal(settings); err != nil {
		return err
	}
	if s.operator.Config, err = config.Parse(configPath, text); err != nil {
		return err
	}
	return disk.WriteFile(configPath, text, 0o644)
}

// changeOrder makes members fetch some files and directories first.
func (s *swarm) changeOrder(random *rand.Rand) {
	versions, patterns := s.listVersions(), []string{}
	for range random.IntN(4) {
		name := drawElement(random, versions[len(versions)-1].listPaths())
		if directory := path.Dir(name); directory != "." && random.IntN(2) == 0 {
			name = directory
		}
		patterns = append(patterns, "/"+name)
	}
	s.applySettings(map[string]any{"order": patterns}, s.operator.Apply)
}

func (s *swarm) revokeServerKeys() {
	s.runCommand("revoke the servers' keys", func() error { return s.operator.RevokeServerKeys("") })
	s.sleepThroughOutage(nil, catalogAllowance)
}
