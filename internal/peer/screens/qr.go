package screens

import (
	"bytes"
	"encoding/base64"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"strings"

	"github.com/boombuler/barcode/qr"
)

// quietZoneWidth is the margin that the QR standard requires, in modules.
const quietZoneWidth = 4

// QRCode has one pixel for each module.
type QRCode struct{ pixels *image.Gray }

// NewQRCode encodes text.
func NewQRCode(text string) (QRCode, error) {
	code, err := qr.Encode(text, qr.M, qr.Auto)
	if err != nil {
		return QRCode{}, err
	}
	pixels := image.NewGray(code.Bounds().Inset(-quietZoneWidth))
	draw.Draw(pixels, pixels.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(pixels, code.Bounds(), code, image.Point{}, draw.Src)
	return QRCode{pixels}, nil
}

// FormatDataURL returns the code as a PNG for an img element.
func (c QRCode) FormatDataURL() string {
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, c.pixels) // A buffer takes every write.
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(encoded.Bytes())
}

// FormatForTerminal returns two rows of modules in each line, black on white whatever the terminal's colours.
func (c QRCode) FormatForTerminal() string {
	const blackOnWhite, reset = "\x1b[30;107m", "\x1b[0m"
	blocks := map[[2]bool]rune{{false, false}: ' ', {true, false}: '▀', {false, true}: '▄', {true, true}: '█'}
	isDark := func(x, y int) bool { return y < c.pixels.Rect.Max.Y && c.pixels.GrayAt(x, y) == color.Gray{} }
	var text strings.Builder
	for y := c.pixels.Rect.Min.Y; y < c.pixels.Rect.Max.Y; y += 2 {
		text.WriteString(blackOnWhite)
		for x := c.pixels.Rect.Min.X; x < c.pixels.Rect.Max.X; x++ {
			text.WriteRune(blocks[[2]bool{isDark(x, y), isDark(x, y+1)}])
		}
		text.WriteString(reset + "\n")
	}
	return text.String()
}
