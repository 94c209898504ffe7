package lab

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator"
	"pollen/internal/scenario"
	"pollen/internal/testbed/lab/network"
)

// Servers whose logs differ would report a fork, and push their catalogs to each other's members.
func TestEveryMachineWritesTheSameChangeLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := scenario.Parse("two.toml", nil, "members=2", "deadline=60s", "pack.size=100kB")
		if err != nil {
			t.Fatal(err)
		}
		config := Config{Plan: s.Expand(), Start: time.Now().Add(time.Minute)}
		topology, err := network.NewTopology(config.Plan, nil)
		if err != nil {
			t.Fatal(err)
		}
		var directories [2]*operator.Directory
		for index := range directories {
			time.Sleep(5 * time.Second)
			config.RecordDirectory = t.TempDir()
			m := &machine{Config: config, topology: topology}
			if err := errors.Join(writePack(t.Context(), m.getSourceDirectory(), s), m.createOperatorDirectory(t.Context())); err != nil {
				t.Fatal(err)
			}
			if directories[index], err = operator.Open(m.getOperatorDirectory()); err != nil {
				t.Fatal(err)
			}
		}
		if actual, expected := directories[1].Log.ListHeads(), directories[0].Log.ListHeads(); !slices.Equal(actual, expected) {
			t.Errorf("the heads of the second machine's log: actual %v, expected %v", actual, expected)
		}
		if actual, expected := directories[1].Catalog().Signed(), directories[0].Catalog().Signed(); !slices.Equal(actual, expected) {
			t.Errorf("the second machine's catalog: actual %x, expected %x", actual, expected)
		}
	})
}
