package operator_test

import (
	"testing"

	"pollen/internal/platform/host/hosttest"
)

func TestMain(m *testing.M) { hosttest.PrivateMarkers{M: m}.Run() }
