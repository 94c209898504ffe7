package dlna

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAnswersHaveNoNumericEntityForAQuotationMark(t *testing.T) {
	response := httptest.NewRecorder()
	writeXML(response, http.StatusOK, caption{Type: "srt", URL: `<item id="1">L'été &#34;`})
	if actual, expected := response.Body.String(), "&lt;item id=&quot;1&quot;&gt;L&apos;été &amp;#34;"; !strings.Contains(actual, expected) {
		t.Errorf("actual %s, expected it to have %s", actual, expected)
	}
}
