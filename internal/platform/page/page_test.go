package page

import (
	"mime"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
)

func TestAssetTypesIgnoreThoseOfTheSystem(t *testing.T) {
	routes := NewRoutes(fstest.MapFS{"assets/page.html": {}, "assets/a.css": {}, "assets/a.js": {}}, "page.html")
	for _, extension := range []string{".html", ".css", ".js"} {
		if err := mime.AddExtensionType(extension, "application/x-other"); err != nil {
			t.Fatal(err)
		}
	}
	for path, expected := range map[string]string{"/": "text/html", "/assets/a.css": "text/css", "/assets/a.js": "text/javascript"} {
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if actual := response.Header().Get("Content-Type"); response.Code != http.StatusOK || !strings.HasPrefix(actual, expected) {
			t.Errorf("%s: actual status %d and type %q, expected %s", path, response.Code, actual, expected)
		}
	}
}
