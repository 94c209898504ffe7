package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pollen/internal/protocol/bitmap"

	"github.com/fxamacker/cbor/v2"
)

// decodeWithoutLimit decodes the frame that a sender without the encoder's limit writes for message.
func decodeWithoutLimit(t *testing.T, message Message) (Message, error) {
	t.Helper()
	payload, err := cbor.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	frame := binary.BigEndian.AppendUint32(nil, uint32(message.Type())<<24|uint32(len(payload)))
	return new(Decoder).Decode(bytes.NewReader(append(frame, payload...)))
}

func TestEveryDecodedMessageCanBeRelayed(t *testing.T) {
	address := netip.MustParseAddrPort("[2001:db8::1]:65535")
	source := Contact{Member: math.MaxUint32, UploadRate: math.MaxInt64, Route: Route{Public: address, UDP: address, Local: address, IPv6: address}}
	delivery := Delivery{Partner: math.MaxUint32, ByteCount: math.MaxInt64}
	for name, test := range map[string]struct {
		limit int
		build func(size int) Message
	}{
		"signal": {maxAddressProofBytes, func(size int) Message {
			return &Signal{Target: math.MaxUint32, Search: &PortSearch{math.MaxUint8, math.MaxUint16, math.MaxUint16, make([]byte, size)}}
		}},
		"delivery report": {MaxDeliveryCount, func(size int) Message {
			return &DeliveryReport{Content: math.MaxUint64, Deliveries: slices.Repeat([]Delivery{delivery}, size)}
		}},
	} {
		for size := test.limit; size < test.limit+extensionBytes; size += 7 {
			decoded, err := decodeWithoutLimit(t, test.build(size))
			if size > test.limit && errors.Is(err, ErrMalformed) {
				continue
			}
			if signal, ok := decoded.(*Signal); ok {
				signal.Source = source
			}
			if err == nil {
				_, err = Append(nil, decoded)
			}
			if err != nil {
				t.Errorf("%s of size %d: %v, expected a message that can be relayed", name, size, err)
				break
			}
		}
	}
}

func TestBatchOfTheLargestValidReportsCanBeSent(t *testing.T) {
	const most32, most63, most64 = math.MaxUint32, math.MaxInt64, math.MaxUint64
	fullMask := bitmap.NewMask(bitmap.MaxMaskLength - 1)
	period := Period{most32, most32, most64, most64, slices.Repeat([]uint32{most32}, MaxTakedownIDCount/maxReportPeriodCount), Receipt{most63, most64, make([]byte, maxReceiptProofBytes)}, most63, most64, most64, most63, true, MaxPeriodAge, most32, true}
	report := Report{
		most64, FullProgress, math.MaxUint8, math.MaxUint8, most63, true, most64, most32, most32, true, most63, most63, true,
		strings.Repeat("x", maxOnlineHoursBytes), math.MinInt16, strings.Repeat("x", MaxClientVersionBytes), most32,
		slices.Repeat([]PackReport{{Pack: most32, Content: most64, Progress: FullProgress, State: math.MaxUint8}}, maxOtherPackCount),
		fullMask, fullMask, most32, most32, slices.Repeat([]PackDetail{{most32, math.MaxUint8, true, math.MaxUint8, true}}, 1+maxOtherPackCount),
		most64, most32, most64, most63, most64, slices.Repeat([]Period{period}, maxReportPeriodCount), true, true, true, true, most64, math.MaxUint8,
		&UpdateState{strings.Repeat("x", maxPlatformBytes), math.MaxUint8, most64, strings.Repeat("x", MaxClientVersionBytes), strings.Repeat("x", MaxUpdateCauseBytes), strings.Repeat("x", MaxClientVersionBytes)},
	}
	batch := &StatusBatch{Rows: slices.Repeat([]StatusRow{{Member: most32, Report: report}}, MaxStatusBatchSize)}
	if _, err := Append(nil, batch); err != nil || report.Validate() != nil {
		t.Errorf("errors %v and %v, expected none", err, report.Validate())
	}
}
