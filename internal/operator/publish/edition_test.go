package publish_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// fullFilmSize makes a pack larger than its edition, whose files have one byte.
const fullFilmSize = 2 << 20

// runEditionStep runs "full PACK NAME=LETTER...", "small PACK NAME=LETTER...", or a step of runTakedownStep. It returns the error of a publication.
func runEditionStep(t *testing.T, directory *operator.Directory, step string) error {
	words := strings.Fields(step)
	if words[0] != "full" && words[0] != "small" {
		operatortest.RunTakedownStep(t, directory, step)
		return nil
	}
	files := operatortest.SourceFiles{}
	if words[0] == "full" {
		files["padding"] = operatortest.GenerateContents(words[1][0], fullFilmSize)
	}
	for _, file := range words[2:] {
		name, contents, _ := strings.Cut(file, "=")
		files[name] = contents
	}
	target := publish.PackOptions{Name: words[1], IsEdition: words[0] == "small", OutsidePaths: []string{publish.AllPaths}}
	_, err := publish.Pack(t.Context(), directory, target, operatortest.WriteSourceFiles(t, files), manifest.BuildOptions{Published: time.Now()})
	return err
}

func runEditionSteps(t *testing.T, directory *operator.Directory, steps string) {
	t.Helper()
	for step := range strings.SplitSeq(steps, ";") {
		operatortest.RequireNoError(t, runEditionStep(t, directory, step))
	}
}

func isEditionSuspended(t *testing.T, directory *operator.Directory, fullName string) bool {
	t.Helper()
	pack, exists := directory.Catalog().FindEdition(fullName)
	if !exists {
		t.Fatalf("pack %q has no edition", fullName)
	}
	return directory.Catalog().IsSuspended(pack)
}

func TestTakedownCoversTheEdition(t *testing.T) {
	t.Parallel()
	for steps, expected := range map[string]string{
		"now one/a.mkv": "AX",
		"now one":       "ABXY",
		"small one a.mp4=Z; small one b.mp4=Y; now one/a.mkv":                "AXZ",
		"full one c.mkv=A b.mkv=B; now one/c.mkv":                            "AX",
		"full one c.mkv=A b.mkv=B; small one c.mp4=Z; now one/c.mkv":         "AXZ",
		"full one a.mkv=C b.mkv=B; small one a.mp4=Z b.mp4=Y; now one/a.mkv": "ACXZ",
		"later one/a.mkv; small one a.mp4=Z":                                 "AXZ",
		"small one a.mkv=A b.mp4=Y; now one/a.mkv":                           "AX",
		"later one; full two film=A":                                         "BY",
		"full two film=A; now one":                                           "BY",
		"full two film=A; now two; now one; cancel":                          "BY",
		"now one/a.mkv; small one a.mp4=X b.mp4=Z":                           "AX",
	} {
		directory := operatortest.InitDirectory(t)
		runEditionSteps(t, directory, "full one a.mkv=A b.mkv=B; small one a.mp4=X b.mp4=Y;"+steps)
		if actual := operatortest.ListDeletedContents(directory); actual != expected {
			t.Errorf("%s: actual deleted contents %q, expected %q", steps, actual, expected)
		}
	}
}

func TestTakedownOfAnEditionKeepsItsOriginals(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitDirectory(t)
	runEditionSteps(t, directory, "full one a.mkv=A a.srt=B; small one a.mp4=X a.srt=B")
	plan, err := takedown.NewPlan(directory, []string{catalog.FormatEditionName("one")})
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, takedown.Add(directory, plan, time.Time{}))
	if actual := operatortest.ListDeletedContents(directory); actual != "X" {
		t.Errorf("actual deleted contents %q, expected X", actual)
	}
}

func TestEditionRefusesFilesWithoutOneOriginal(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitWithTwoMembers(t)
	runEditionSteps(t, directory, "full one a.mkv=A b.mkv=B b.mov=C gone.mkv=D; now one/gone.mkv")
	for step, expected := range map[string]string{
		"small one c.mp4=X":    `"c.mp4" stands for no file`,
		"small one b.mp4=X":    `could stand for "b.mkv" or "b.mov"`,
		"small one a.mp4=XX":   `more than the 1 of "a.mkv"`,
		"small one gone.mp4=X": "which is taken down",
		"small one a.mp4=X d/": "is an empty directory",
		"small two a.mp4=X":    `pack "two" is not published`,
	} {
		operatortest.AssertErrorContains(t, runEditionStep(t, directory, step), expected)
	}
	source := operatortest.WriteSourceFiles(t, operatortest.SourceFiles{"b.mov.mp4": "X"})
	publishSource := func(target publish.PackOptions) error {
		_, err := publish.Pack(t.Context(), directory, target, source, manifest.BuildOptions{})
		return err
	}
	operatortest.AssertErrorContains(t, publishSource(publish.PackOptions{Name: "smaller EDITION"}), "is reserved")
	operatortest.AssertErrorContains(t, publishSource(publish.PackOptions{Name: "one", IsEdition: true, Group: roster.Everybody}), "omit --group")
	operatortest.RequireNoError(t, publishSource(publish.PackOptions{Name: "ONE", IsEdition: true}))
	operatortest.AssertErrorContains(t, publishSource(publish.PackOptions{Name: "one"}), `select that with --pack "one" --edition`)
	operatortest.AssertErrorContains(t, publishSource(publish.PackOptions{Name: catalog.FormatEditionName("one")}), "is an edition")
}

func TestCorrectionSuspendsOnlyAnEditionThatItOutdates(t *testing.T) {
	t.Parallel()
	for steps, expected := range map[string]bool{
		"full one a.mkv=A b.mkv=C notes=D":             false,
		"full one a.mov=A":                             false,
		"full one b.mkv=B":                             true,
		"full one a.mkv=C b.mkv=B":                     true,
		"full one a.mkv=B b.mkv=A":                     true,
		"full one a.mkv=A a.mov=C":                     true,
		"full one a.mkv=C; full one a.mkv=C notes=D":   true,
		"full one a.mkv=C; full one a.mkv=A b.mkv=B":   false,
		"full one a.mkv=C b.mkv=B; small one a.mp4=X":  false,
		"full one c.mkv=A b.mkv=B; small one c.mp4=X ": false,
	} {
		directory := operatortest.InitDirectory(t)
		runEditionSteps(t, directory, "full one a.mkv=A b.mkv=B; small one a.mp4=X;"+steps)
		if actual := isEditionSuspended(t, directory, "one"); actual != expected {
			t.Errorf("%s: actual suspension %v, expected %v", steps, actual, expected)
		}
	}
}

func TestEditionHasTheEmbargoesOfItsOriginals(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitWithTwoMembers(t)
	full := operatortest.SourceFiles{"Moth.mkv": generateFilm(1), "Tide.mkv": generateFilm(2), "Open.mkv": operatortest.GenerateContents(3, fullFilmSize)}
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"Moth.mkv", "Tide.mkv"}}, full, "Moth.mkv", "Tide.mkv")
	target, small := publish.PackOptions{IsEdition: true}, operatortest.SourceFiles{"Moth.mp4": "moth", "Tide.mkv.webm": "tide", "Open.mp4": "open"}
	expectUndeclared(t, directory, target, small, "Open.mp4")
	const moth, tide = "Moth.mkv Smaller edition/Moth.mp4", "Tide.mkv Smaller edition/Tide.mkv.webm"
	operatortest.ExpectEmbargoes(t, directory, target, small, moth, tide)
	operatortest.ExpectEmbargoes(t, directory, target, updateFiles(small, operatortest.SourceFiles{"Moth.mp4": "new moth"}), moth, tide)
	// Contents keep their embargo under the name of a public film, and never move to another.
	operatortest.ExpectEmbargoes(t, directory, target, operatortest.SourceFiles{"Open.mp4": "moth"}, "Moth.mkv Smaller edition/Open.mp4", "Tide.mkv")
	_, err := operatortest.PublishEmbargoed(t, directory, target, operatortest.SourceFiles{"Tide.mp4": "moth"})
	operatortest.AssertErrorContains(t, err, "another embargo")
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 2))
	operatortest.ExpectEmbargoes(t, directory, target, operatortest.SourceFiles{"Moth.mp4": "moth", "Tide.mp4": "new tide"}, moth, "Tide.mkv")

	plan, err := takedown.NewPlan(directory, []string{"Moth.mkv"})
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, takedown.Add(directory, plan, time.Time{}))
	pack, _ := directory.Catalog().FindEdition("")
	source, err := directory.OpenSource(&pack.Manifest)
	operatortest.RequireNoError(t, err)
	if file := packhistory.FindFileAt(source.Table(), "Moth.mp4"); !slices.Contains(directory.Catalog().Takedowns[0].Digests, file.PublicDigest()) {
		t.Errorf("the takedown lacks the digest by which a member without the key knows %q", file.Path)
	}
}

func TestEditionFollowsTheAudienceAndTheDeadline(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(directory, "jury", roster.Reference("#1"), true))
	fullSource := operatortest.WriteSourceFiles(t, operatortest.SourceFiles{"a.mkv": operatortest.GenerateContents(1, fullFilmSize)})
	for index, group := range []string{"jury", roster.Everybody, "jury"} {
		deadline := time.Now().Add(time.Duration(index+1) * time.Hour).Truncate(time.Second)
		_, err := publish.Pack(t.Context(), directory, publish.PackOptions{Name: "one", Group: group}, fullSource, manifest.BuildOptions{Deadline: deadline})
		if operatortest.RequireNoError(t, err); index == 0 {
			runEditionSteps(t, directory, "small one a.mp4=X")
		}
		current := directory.Catalog()
		pack, _ := current.FindEdition("one")
		actual := fmt.Sprint(current.IsInAudience(pack, 1), current.IsInAudience(pack, 2), pack.Manifest.Deadline.Unix())
		if expected := fmt.Sprint(true, group == roster.Everybody, deadline.Unix()); actual != expected {
			t.Errorf("group %s: actual audience and deadline %s, expected %s", group, actual, expected)
		}
	}
}

func TestRecoveryJoinsAnEditionWithWhatItMissed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		otherSteps, expectedDeleted string
		isSuspended                 bool
	}{{"now one/a.mkv", "AX", true}, {"later one/a.mkv", "AX", true}, {"full one b.mkv=B", "", true}, {"full two c=C", "", false}} {
		for _, isEditionLost := range []bool{false, true} {
			original := operatortest.InitDirectory(t)
			runEditionSteps(t, original, "full one a.mkv=A b.mkv=B")
			winner := operatortest.RecoverCopy(t, original, 0)
			withEdition, other := winner, original
			if isEditionLost {
				withEdition, other = original, winner
			}
			runEditionSteps(t, withEdition, "small one a.mp4=X b.mp4=Y")
			runEditionSteps(t, other, test.otherSteps)
			notes := strings.Join(operatortest.RecoverWithLog(t, winner, original), "\n")
			actual := fmt.Sprint(operatortest.ListDeletedContents(winner), isEditionSuspended(t, winner, "one"), strings.Contains(notes, "no member gets"))
			if expected := fmt.Sprint(test.expectedDeleted, test.isSuspended, test.isSuspended); actual != expected {
				t.Errorf("%s, edition lost %v: actual deleted contents, suspension and note %s, expected %s", test.otherSteps, isEditionLost, actual, expected)
			}
		}
	}
}
