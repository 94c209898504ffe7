package identity

import (
	"crypto/ed25519"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// MaxInvitationSize limits the text that ParseInvitation accepts, in bytes.
const MaxInvitationSize = 64 << 10

const (
	// The digit 1 is not in the alphabet, so the prefix never occurs in a body.
	invitationPrefix   = "pollen1"
	invitationAlphabet = "abcdefghijklmnopqrstuvwxyz234567"

	invitationMemberOffset       = ed25519.PublicKeySize
	invitationSeedOffset         = invitationMemberOffset + 4
	invitationSignatureOffset    = invitationSeedOffset + ed25519.SeedSize
	invitationCoordinatorsOffset = invitationSignatureOffset + ed25519.SignatureSize
	// issuerMarker, with which no address starts, precedes the certificate of an Issuer at invitationCoordinatorsOffset.
	issuerMarker = 0
)

// ErrInvalidInvitation is wrapped by every error of ParseInvitation.
var ErrInvalidInvitation = errors.New("invalid invitation")

// percentEscape matches a byte that URLs have encoded once or more. None encodes a letter or digit.
var percentEscape = regexp.MustCompile(`%(25)*[[:xdigit:]]{2}`)

// Invitation is the secret that lets a device join as a member.
type Invitation struct {
	Member       MemberID
	OperatorKey  ed25519.PublicKey
	Coordinators []string // HOST:PORT; the catalog supersedes them

	memberKey  ed25519.PrivateKey
	credential []byte
}

// Encode returns the invitation as one word of letters and digits.
func (i *Invitation) Encode() string {
	body := slices.Concat(
		[]byte(i.OperatorKey),
		binary.BigEndian.AppendUint32(nil, uint32(i.Member)),
		i.memberKey.Seed(),
		i.credential[:ed25519.SignatureSize],
	)
	if certificate := i.credential[credentialSize:]; len(certificate) > 0 {
		body = append(append(body, issuerMarker), certificate...)
	}
	body = append(body, strings.Join(i.Coordinators, " ")...)
	body = binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	return invitationPrefix + newInvitationEncoding().EncodeToString(body)
}

// ParseInvitation decodes and verifies an invitation. It ignores what mail
// programs and editors add: letter case, line breaks, spaces, quotation marks
// and other punctuation, also percent-encoded in a link, and any text around the invitation, which may repeat it.
func ParseInvitation(text string) (*Invitation, error) {
	body, err := decodeInvitationBody(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInvitation, err)
	}
	certificate, coordinators := []byte(nil), body[invitationCoordinatorsOffset:]
	if len(coordinators) > issuerCertificateSize && coordinators[0] == issuerMarker {
		certificate, coordinators = coordinators[1:][:issuerCertificateSize], coordinators[1+issuerCertificateSize:]
	}
	invitation := &Invitation{
		OperatorKey:  slices.Clone(body[:invitationMemberOffset]),
		Member:       MemberID(binary.BigEndian.Uint32(body[invitationMemberOffset:])),
		Coordinators: strings.Fields(string(coordinators)),
		memberKey:    ed25519.NewKeyFromSeed(body[invitationSeedOffset:invitationSignatureOffset]),
	}
	invitation.credential = slices.Concat(
		body[invitationSignatureOffset:invitationCoordinatorsOffset],
		credential{role: RoleMember, member: invitation.Member, key: getPublicKey(invitation.memberKey)}.encodePayload(),
		certificate,
	)
	if _, err := verifyCredential(invitation.OperatorKey, invitation.credential); err != nil {
		return nil, fmt.Errorf("%w: %w; ask the operator for a new one", ErrInvalidInvitation, ErrBadSignature)
	}
	return invitation, nil
}

// decodeInvitationBody returns the bytes of the one invitation in text, without their checksum.
func decodeInvitationBody(text string) ([]byte, error) {
	if len(text) > MaxInvitationSize {
		return nil, fmt.Errorf("the text is longer than %d bytes; copy only the part with the invitation", MaxInvitationSize)
	}
	parts := strings.Split(strings.Map(normalizeInvitationRune, percentEscape.ReplaceAllString(text, "")), invitationPrefix)
	if len(parts) == 1 {
		return nil, fmt.Errorf(`expected text that starts with %q, which follows the "#" of a link; copy the whole invitation`, invitationPrefix)
	}
	var body []byte
	distinctBodies := make(map[string]bool)
	for _, part := range parts[1:] {
		if candidate := decodeLeadingBody(part); candidate != nil {
			body, distinctBodies[string(candidate)] = candidate, true
		}
	}
	if body == nil {
		return nil, errors.New("it is incomplete or mistyped; copy the whole invitation")
	}
	if len(distinctBodies) > 1 {
		return nil, fmt.Errorf("the text holds %d invitations; each device takes exactly one", len(distinctBodies))
	}
	return body, nil
}

// decodeLeadingBody returns the longest body at the start of text that is followed
// by its checksum, or nil. The format has neither a length nor a terminator.
func decodeLeadingBody(text string) (body []byte) {
	encoded := text[:len(text)-len(strings.TrimLeft(text, invitationAlphabet))]
	// Zeros complete the last group, because base32 does not allow every length.
	const zeroGroup = "aaaaaaaa"
	decoded, err := newInvitationEncoding().DecodeString(encoded + zeroGroup[len(encoded)%len(zeroGroup):])
	if err != nil {
		return nil
	}
	var checksum uint32
	for size := 0; size+crc32.Size <= len(decoded); size++ {
		if size >= invitationCoordinatorsOffset && checksum == binary.BigEndian.Uint32(decoded[size:]) {
			body = decoded[:size]
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, decoded[size:size+1])
	}
	return body
}

func normalizeInvitationRune(r rune) rune {
	if unicode.IsLetter(r) || unicode.IsDigit(r) {
		return unicode.ToLower(r)
	}
	return -1
}

func newInvitationEncoding() *base32.Encoding {
	return base32.NewEncoding(invitationAlphabet).WithPadding(base32.NoPadding)
}
