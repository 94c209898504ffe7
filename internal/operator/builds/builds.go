// Package builds handles the files of a release: its key, the directory of signed builds, and their copies that an origin serves.
//
// A release directory has PLATFORM.gz, the compressed executable file, and PLATFORM.build, its signed description.
// The operator directory has releases/CONTENT for each offered build. Its table is written last, so a copy that has one is whole.
package builds

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/release"
)

// DirectoryName is that of the served builds in the operator directory.
const DirectoryName = "releases"

const (
	archiveSuffix      = ".gz"
	descriptionSuffix  = ".build"
	tableFileName      = "table"
	filesDirectoryName = "files"
)

// SignFile adds the executable file at programPath to releaseDirectory.
func SignFile(key ed25519.PrivateKey, version buildversion.Version, platform, programPath, releaseDirectory string) (*release.Build, error) {
	program, err := disk.ReadFile(disk.OS{}, programPath, release.MaxProgramSize)
	if err != nil {
		return nil, fmt.Errorf("read the program: %w", err)
	}
	build, err := release.Sign(key, version, platform, program)
	if err != nil {
		return nil, err
	}
	var archive bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&archive, gzip.BestCompression) // The level is valid.
	_, err = compressor.Write(program)
	if err = errors.Join(err, compressor.Close(), os.MkdirAll(releaseDirectory, 0o755)); err == nil {
		err = disk.WriteFile(filepath.Join(releaseDirectory, platform+archiveSuffix), archive.Bytes(), 0o644)
	}
	if err == nil {
		err = disk.WriteFile(filepath.Join(releaseDirectory, platform+descriptionSuffix), build.Signed(), 0o644)
	}
	return build, err
}

// Import checks each build in releaseDirectory, and copies it into the operator directory at operatorPath.
func Import(ctx context.Context, operatorPath, releaseDirectory string, releaseKey ed25519.PublicKey, now time.Time) (offers []release.Offer, err error) {
	names, err := disk.OS{}.ListDirectory(releaseDirectory)
	if err != nil {
		return nil, fmt.Errorf("read the release: %w", err)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, descriptionSuffix) || strings.HasPrefix(name, ".")
	})
	if len(names) == 0 || len(names) > release.MaxBuildCount {
		return nil, fmt.Errorf(`%s has %d files named PLATFORM%s, expected 1 to %d; "pollen update sign" writes them`, releaseDirectory, len(names), descriptionSuffix, release.MaxBuildCount)
	}
	for _, name := range names {
		build, archive, err := readBuild(filepath.Join(releaseDirectory, strings.TrimSuffix(name, descriptionSuffix)), releaseKey)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(releaseDirectory, name), err)
		}
		header, err := storeArchive(ctx, filepath.Join(operatorPath, DirectoryName), archive, now)
		if err != nil {
			return nil, fmt.Errorf("copy the build for %s: %w", build.Platform, err)
		}
		offers = append(offers, release.Offer{Description: build.Signed(), Manifest: header, Build: build})
	}
	return offers, nil
}

// readBuild takes the path of a build's two files without their suffixes.
func readBuild(path string, releaseKey ed25519.PublicKey) (build *release.Build, archive []byte, err error) {
	signed, err := disk.ReadFile(disk.OS{}, path+descriptionSuffix, release.MaxDescriptionSize)
	if err == nil {
		build, err = release.Decode(releaseKey, signed)
	}
	if err == nil {
		archive, err = disk.ReadFile(disk.OS{}, path+archiveSuffix, release.MaxProgramSize)
	}
	var program io.Reader
	if err == nil {
		program, err = gzip.NewReader(bytes.NewReader(archive))
	}
	if err == nil {
		err = build.VerifyFile(program)
	}
	return build, archive, err
}

// storeArchive makes a pack whose deadline has passed, so that it gets no assist.
func storeArchive(ctx context.Context, parent string, archive []byte, now time.Time) (header manifest.Header, err error) {
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return header, err
	}
	temporary, err := os.MkdirTemp(parent, "import-")
	if err != nil {
		return header, err
	}
	defer os.RemoveAll(temporary)
	if err := disk.WriteFile(filepath.Join(temporary, release.ArchiveName), archive, 0o644); err != nil {
		return header, err
	}
	source, err := manifest.Build(ctx, temporary, manifest.BuildOptions{PieceSize: manifest.ChoosePieceSize(int64(len(archive)), 0), Published: now, Deadline: now})
	if err != nil {
		return header, err
	}
	directory := filepath.Join(parent, formatName(source.Header()))
	files := filepath.Join(directory, filesDirectoryName)
	if err = disk.MakeDirectories(disk.OS{}, files, 0o755); err == nil {
		err = os.Rename(filepath.Join(temporary, release.ArchiveName), filepath.Join(files, release.ArchiveName))
	}
	if err == nil {
		err = errors.Join(disk.OS{}.SyncDirectory(files), disk.WriteFile(filepath.Join(directory, tableFileName), source.Table().Encode(), 0o644))
	}
	return source.Header(), err
}

func formatName(header manifest.Header) string { return fmt.Sprintf("%016x", header.ContentID()) }

// OpenSource returns the reader of an offered build in the operator directory at operatorPath.
func OpenSource(operatorPath string, header manifest.Header) (*manifest.Source, error) {
	directory := filepath.Join(operatorPath, DirectoryName, formatName(header))
	table, err := disk.ReadFile(disk.OS{}, filepath.Join(directory, tableFileName), header.TableSize)
	if err != nil {
		return nil, fmt.Errorf(`this origin lacks a build; copy the directory %q from where "pollen update publish" ran: %w`, DirectoryName, err)
	}
	return manifest.OpenSource(filepath.Join(directory, filesDirectoryName), header, table)
}

// RemoveOthers deletes the copies that rollout does not offer.
func RemoveOthers(operatorPath string, rollout *release.Rollout) error {
	parent := filepath.Join(operatorPath, DirectoryName)
	names, err := disk.OS{}.ListDirectory(parent)
	for _, name := range names {
		if !slices.ContainsFunc(rollout.ListOffers(), func(offer release.Offer) bool { return formatName(offer.Manifest) == name }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(parent, name)))
		}
	}
	return err
}
