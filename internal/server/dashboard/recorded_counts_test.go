package dashboard

import (
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/server"
)

func TestEgressIncludesTheAccountOfAMovedDirectory(t *testing.T) {
	job := Job{Catalog: &catalog.Catalog{Origins: []catalog.Origin{{Address: "a:1", Share: 1}}, Coordinators: []string{"a:2"}}}
	var status server.Status
	status.Egress.Account, status.Egress.SentBytes, status.Egress.RecordedCounts = "CURRENT", 10, map[string]int64{"FORMER": 20}
	if job.addServers(status); job.EgressBytes != 30 {
		t.Errorf("actual %d bytes, expected 30", job.EgressBytes)
	}
}
