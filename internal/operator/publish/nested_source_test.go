package publish_test

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
)

func TestSourceThatContainsAGroupsSourceNeedsItsAudience(t *testing.T) {
	mock, root := buckettest.StartMock(t, map[string]string{}), t.TempDir()
	for location, addFile := range map[string]func(path string){
		mock.URL + "/films": func(path string) { mock.PutObject("films/"+path, path) },
		root: func(path string) {
			operatortest.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
			operatortest.RequireNoError(t, os.WriteFile(filepath.Join(root, path), []byte(path), 0o600))
		},
	} {
		directory := operatortest.InitWithTwoMembers(t)
		publishPack := func(target publish.PackOptions, location string) error {
			_, err := publish.Pack(t.Context(), directory, target, location, manifest.BuildOptions{})
			return err
		}
		_, err := roster.SetGroup(directory, "jury", roster.Reference("a@example.org"), true)
		operatortest.RequireNoError(t, err)
		addFile("Moth")
		operatortest.RequireNoError(t, publishPack(publish.PackOptions{}, location))
		addFile("for jury/Secret")
		operatortest.RequireNoError(t, publishPack(publish.PackOptions{Name: "Jury", Group: "jury"}, location+"/for jury"))
		operatortest.AssertErrorContains(t, publishPack(publish.PackOptions{}, location), `"for jury/Secret" is in the source of pack "Jury"`)
		operatortest.RequireNoError(t, publishPack(publish.PackOptions{Group: roster.Everybody}, location))
		addFile("for jury members.txt")
		operatortest.RequireNoError(t, publishPack(publish.PackOptions{}, location))
	}
}
