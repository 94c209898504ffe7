package coordinator

import (
	"testing"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
)

type fixedClock struct{ now time.Time }

func (c *fixedClock) WallTime() time.Time      { return c.now }
func (c *fixedClock) LocalTime() time.Duration { return 0 }

func TestRegistrationLogKeepsItsOriginOnlyWhileNothingCanBeLost(t *testing.T) {
	type machine struct {
		host.Host
		clock    *fixedClock
		log      *RegistrationLog
		snapshot *disktest.FS // from before member 2 registered
	}
	reboot := func(m *machine, duration time.Duration) {
		m.VolatileFileSystem, m.clock.now = disktest.New(), m.clock.now.Add(duration)
	}
	for name, test := range map[string]struct {
		isWhole bool
		stop    func(*machine)
	}{
		"kill":                   {true, func(*machine) {}},
		"long stop":              {true, func(m *machine) { _ = m.log.Close(); m.clock.now = m.clock.now.Add(time.Hour) }},
		"stop and reboot":        {true, func(m *machine) { _ = m.log.Close(); reboot(m, time.Minute) }},
		"old image of a stop":    {false, func(m *machine) { _ = m.log.Close(); reboot(m, time.Hour) }},
		"loss of power":          {false, func(m *machine) { reboot(m, time.Minute) }},
		"snapshot":               {false, func(m *machine) { m.FileSystem = m.snapshot }},
		"image":                  {false, func(m *machine) { m.FileSystem = m.snapshot; reboot(m, time.Second) }},
		"wipe, with a first key": {false, func(m *machine) { m.FileSystem = disktest.New() }},
		"full disk": {false, func(m *machine) {
			m.FileSystem.(*disktest.FS).SetFull(true)
			for member := range identity.MemberID(1000) {
				m.log.addRegistration(10+member, 1)
			}
			m.FileSystem.(*disktest.FS).SetFull(false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, m := disktest.New(), &machine{clock: &fixedClock{time.Unix(1e9, 0)}}
			m.Host = host.Host{FileSystem: fileSystem, VolatileFileSystem: disktest.New(), Clock: m.clock}
			openLog := func() *RegistrationLog {
				log, err := OpenRegistrationLog(m.Host, "/", "first", true)
				if err != nil {
					t.Fatal(err)
				}
				return log
			}
			m.log = openLog()
			first := m.log.describeOrigin()
			m.log.addRegistration(1, 5)
			m.log.addRegistration(1, 6)
			m.snapshot = fileSystem.Clone()
			m.log.addRegistration(2, 7)
			test.stop(m)
			for range 2 {
				log := openLog()
				actual, generations := log.describeOrigin(), log.copyGenerations()
				if !first.IsFirstStart || (actual == first) != test.isWhole || actual.IsFirstStart != test.isWhole || test.isWhole && (generations[1] != 6 || generations[2] != 7) {
					t.Fatalf("actual origin %+v after %+v, with %d members, expected isWhole %t", actual, first, len(generations), test.isWhole)
				}
			}
		})
	}
}

func TestKillDuringTheFirstSaveLeavesTheNextStartTheFirst(t *testing.T) {
	volatile, markersAtKill := disktest.New(), (*disktest.FS)(nil)
	fileSystem := disktest.Intercept(disktest.New(), func(call disktest.Call) error {
		if call.Operation == disktest.OperationCreate {
			markersAtKill = volatile.Clone()
		}
		return nil
	})
	if _, err := OpenRegistrationLog(host.Host{FileSystem: fileSystem, VolatileFileSystem: volatile}, "/", "first", true); err != nil {
		t.Fatal(err)
	}
	log, err := OpenRegistrationLog(host.Host{FileSystem: disktest.New(), VolatileFileSystem: markersAtKill}, "/", "first", false)
	if actual := log.describeOrigin(); err != nil || !actual.IsFirstStart {
		t.Errorf("actual origin %+v and error %v, expected a first start", actual, err)
	}
}
