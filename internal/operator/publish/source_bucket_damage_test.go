package publish_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/protocol/changelog/bucket/buckettest"
)

func formatMultipartETag(parts ...string) string {
	var sums []byte
	for _, part := range parts {
		sum := md5.Sum([]byte(part))
		sums = slices.Concat(sums, sum[:])
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), len(parts))
}

func TestDamagedDownloadIsPublishedUnderNoEntityTag(t *testing.T) {
	const contents = "a whole film"
	for name, object := range map[string]struct {
		eTag string
		// firstPartSize is 0 if the bucket refuses the parameter partNumber.
		firstPartSize, intactDownloadCount int
	}{
		"equal parts":        {formatMultipartETag("a who", "le fi", "lm"), 5, 1},
		"one part":           {formatMultipartETag(contents), 0, 1},
		"unequal parts":      {formatMultipartETag("a who", "le", " film"), 5, 2},
		"partNumber refused": {formatMultipartETag("a whole", " film"), 0, 2},
		"partNumber ignored": {formatMultipartETag("a whole", " film"), len(contents), 2},
		"unquoted capitals":  {fmt.Sprintf("%X", md5.Sum([]byte(contents))), 0, 1},
		"opaque":             {`"0x8DB4"`, 0, 2},
		"absent":             {"", 0, 2},
	} {
		for damagedCount := range 2 {
			t.Run(fmt.Sprintf("%s, %d damaged", name, damagedCount), func(t *testing.T) {
				mock, directory := buckettest.StartMock(t, nil), operatortest.InitDirectory(t)
				var downloadCount atomic.Int64
				mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, key string, _ func(http.ResponseWriter)) {
					switch writer.Header().Set("ETag", object.eTag); {
					case key == "":
						fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>Tide</Key><ETag>%s</ETag><Size>%d</Size></Contents></ListBucketResult>", object.eTag, len(contents))
					case request.URL.Query().Get("partNumber") == "1" && object.firstPartSize == 0:
						writer.WriteHeader(http.StatusBadRequest)
					case request.URL.Query().Get("partNumber") == "1":
						fmt.Fprint(writer, contents[:object.firstPartSize])
					case downloadCount.Add(1) <= int64(damagedCount):
						fmt.Fprint(writer, strings.Replace(contents, "film", "filM", 1))
					default:
						fmt.Fprint(writer, contents)
					}
				})
				publishURL(t, directory, mock.URL)
				expectServedFiles(t, directory, operatortest.SourceFiles{"Tide": contents})
				if actual, expected := downloadCount.Load(), damagedCount+object.intactDownloadCount; actual != int64(expected) {
					t.Errorf("actual download count %d, expected %d", actual, expected)
				}
			})
		}
	}
}
