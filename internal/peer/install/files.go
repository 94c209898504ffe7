package install

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/natefinch/atomic"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/release"
)

// The update directory is beside the program, so that a rename between the two is atomic. Its suffix has the format version.
const (
	updateDirectorySuffix = ".update-1"
	lockFileName          = "lock"
	stagedFileName        = "staged.exe" // Windows needs the extension.
	// sideBySidePrefix and a version name a directory with an accepted build, under the program's own file name.
	sideBySidePrefix = "accepted-"
	// rejectedFileName replaces the name of such a build after a rollback.
	rejectedFileName = "rejected"
	// formerPrefix and a version name the copy of the build that this version has replaced, until it has had a coordinator.
	formerPrefix = "former-"
	// runningProgramLink starts the running build on Linux, whatever has happened to its file.
	runningProgramLink = "/proc/self/exe"
)

func getUpdateDirectory(programPath string) string {
	return filepath.Join(filepath.Dir(programPath), "."+filepath.Base(programPath)+updateDirectorySuffix)
}

func getSideBySidePath(programPath string, version buildversion.Version) string {
	return filepath.Join(getUpdateDirectory(programPath), sideBySidePrefix+string(version), filepath.Base(programPath))
}

func (i *Installer) getStagedPath() string {
	return filepath.Join(getUpdateDirectory(i.programPath), stagedFileName)
}

func (i *Installer) getFormerPath(successor buildversion.Version) string {
	return filepath.Join(getUpdateDirectory(i.programPath), formerPrefix+string(successor))
}

// findExecutable follows symbolic links, which a rename would replace.
func findExecutable() (string, error) {
	path, err := os.Executable()
	if resolved, resolveErr := filepath.EvalSymlinks(path); resolveErr == nil {
		path = resolved
	}
	return path, err
}

// findProgramPath inverts getSideBySidePath. It returns any other executable unchanged.
func findProgramPath(executable string) string {
	updateDirectory := filepath.Dir(filepath.Dir(executable))
	if programPath := filepath.Join(filepath.Dir(updateDirectory), filepath.Base(executable)); getUpdateDirectory(programPath) == updateDirectory {
		return programPath
	}
	return executable
}

// listSideBySideBuilds returns the accepted builds that could not replace the program. A crash can leave one without its file.
func listSideBySideBuilds(fileSystem disk.FS, programPath string) (builds []program) {
	names, _ := fileSystem.ListDirectory(getUpdateDirectory(programPath)) // The directory is absent before the first update.
	for _, name := range names {
		if version, isBuild := strings.CutPrefix(name, sideBySidePrefix); isBuild {
			builds = append(builds, program{getSideBySidePath(programPath, buildversion.Version(version)), buildversion.Version(version)})
		}
	}
	return builds
}

// findSideBySideBuild returns the newest one, or newest if none is newer.
func findSideBySideBuild(fileSystem disk.FS, programPath string, newest program) program {
	for _, build := range listSideBySideBuilds(fileSystem, programPath) {
		if _, err := fileSystem.Lstat(build.path); err == nil && newest.version.IsOlderThan(build.version) {
			newest = build
		}
	}
	return newest
}

// removeSupersededBuilds removes the side-by-side builds that the running one makes redundant. The system keeps any that still runs.
func (i *Installer) removeSupersededBuilds() {
	running := i.config.Program.Version
	for _, build := range listSideBySideBuilds(i.fileSystem, i.programPath) {
		if build.version.IsOlderThan(running) || build.version == running && i.runningPath == i.programPath {
			_ = i.fileSystem.Remove(build.path)
		}
		directory := filepath.Dir(build.path)
		if _, err := i.fileSystem.Lstat(build.path); err != nil && (!running.IsOlderThan(build.version) || i.IsDistrusted(build.version)) {
			_, _ = i.fileSystem.Remove(filepath.Join(directory, rejectedFileName)), i.fileSystem.Remove(directory)
		}
	}
}

// programFileSystem is disk.OS with a rename that is fit for programs.
type programFileSystem struct{ disk.OS }

// Rename keeps the permissions of a file that it replaces. On Windows it returns only once the new name is on disk.
func (programFileSystem) Rename(oldPath, newPath string) error {
	if replaced, err := os.Stat(newPath); err == nil {
		_ = os.Chmod(oldPath, replaced.Mode().Perm()) // It fails on volumes without permissions.
	}
	return atomic.ReplaceFile(oldPath, newPath)
}

// writeStagedFile leaves a synced file that matches build, or none.
func (i *Installer) writeStagedFile(build *release.Build, content io.Reader) error {
	err := i.writeProgramFile(i.getStagedPath(), io.LimitReader(content, build.Size+1))
	if err == nil {
		err = i.verifyStagedFile(build)
	}
	if err != nil {
		i.removeStagedFile()
	}
	return err
}

func (i *Installer) writeProgramFile(path string, content io.Reader) error {
	_ = i.fileSystem.Remove(path) // A process may still run from it. OpenFile reports a file that remains.
	file, err := i.fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o755)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(file, 0), content)
	return errors.Join(err, file.Sync(), file.Close())
}

// verifyStagedFile also syncs the file, because the process that wrote it last may have been killed before its sync.
func (i *Installer) verifyStagedFile(build *release.Build) error {
	file, err := disk.OpenForSync(i.fileSystem, i.getStagedPath())
	if err != nil {
		return err
	}
	return errors.Join(build.VerifyFile(io.NewSectionReader(file, 0, build.Size+1)), file.Sync(), file.Close())
}

func (i *Installer) removeStagedFile() {
	_ = i.fileSystem.Remove(i.getStagedPath()) // A file that remains is verified or replaced before any use.
}

// keepFormerBuild lets a later start resume the probation of successor. Without space for that, only this process can roll it back.
func (i *Installer) keepFormerBuild(successor buildversion.Version) {
	names, _ := i.fileSystem.ListDirectory(getUpdateDirectory(i.programPath)) // What remains only takes space.
	for _, name := range names {
		if version, isFormer := strings.CutPrefix(name, formerPrefix); isFormer {
			i.removeFormerBuild(buildversion.Version(version))
		}
	}
	source := i.formerFile
	if isDetached(i.config.Program) { // Its file is about to be replaced too.
		if file, err := os.Open(i.runningPath); err == nil {
			defer file.Close()
			source = file
		}
	}
	if source == nil {
		return
	}
	err := i.writeProgramFile(i.getFormerPath(successor), io.NewSectionReader(source, 0, math.MaxInt64))
	if err != nil || i.fileSystem.SyncDirectory(getUpdateDirectory(i.programPath)) != nil {
		i.removeFormerBuild(successor)
	}
}

func (i *Installer) removeFormerBuild(successor buildversion.Version) {
	_ = i.fileSystem.Remove(i.getFormerPath(successor)) // A file that remains causes another probation.
}

// acceptStagedFile is the one rename after which every start of the program runs version. It returns the file's new path.
func (i *Installer) acceptStagedFile(version buildversion.Version) (path string, err error) {
	path = i.programPath
	if i.locksRunningProgram {
		path = getSideBySidePath(i.programPath, version)
		if err := disk.MakeDirectories(i.fileSystem, filepath.Dir(path), 0o755); err != nil {
			return "", err
		}
	}
	return path, i.fileSystem.Rename(i.getStagedPath(), path)
}
