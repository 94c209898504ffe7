package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// defaultRegion is what servers without regions expect in a signature.
const defaultRegion = "us-east-1"

// Config locates a log in a bucket.
type Config struct {
	// URL is https://HOST[:PORT]/BUCKET[/PREFIX]. No request goes to another host.
	URL    string `toml:"url"`
	Region string `toml:"region,omitempty"`
	// Without AccessKeyID and SecretAccessKey, the environment must have AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
	AccessKeyID     string `toml:"access_key_id,omitempty"`
	SecretAccessKey string `toml:"secret_access_key,omitempty"`
}

// WithURL returns the Config of another location. It keeps the credentials and the region only for the same host.
func (c Config) WithURL(url string) Config {
	other := Config{URL: url}
	own, ownErr := c.parseURL()
	if parsed, err := other.parseURL(); err != nil || ownErr != nil || parsed.endpoint != own.endpoint {
		other.Region = os.Getenv("AWS_REGION")
		return other
	}
	c.URL = url
	return c
}

// NormalizeURL returns the same text for every spelling of one location. It leaves a malformed one for New to refuse.
func NormalizeURL(url string) string {
	if parsed, err := (Config{URL: url}).parseURL(); err == nil {
		return parsed.String()
	}
	return url
}

// EscapeStoredURL returns a URL for New. Releases up to 0.5.0 stored the prefix without escapes, and could do so only if that is malformed.
func EscapeStoredURL(stored string) string {
	if _, err := (Config{URL: stored}).parseURL(); err == nil {
		return stored
	}
	return NormalizeURL(escapeSyntax(stored))
}

// syntaxCharacter matches what parseURL would not read literally.
var syntaxCharacter = regexp.MustCompile(`[%#?\pC]|\pZ$`)

func escapeSyntax(text string) string {
	return syntaxCharacter.ReplaceAllStringFunc(text, url.PathEscape)
}

// String returns a URL that parseURL reads as l.
func (l location) String() string {
	return l.endpoint + escapeSyntax(strings.TrimSuffix("/"+l.bucket+"/"+l.prefix, "/"))
}

// location is a parsed Config.URL.
type location struct {
	endpoint, bucket string
	prefix           string // empty, or ends with a slash
}

func (c Config) parseURL() (location, error) {
	const expected = "expected https://HOST/BUCKET or https://HOST/BUCKET/PREFIX"
	parsed, err := url.Parse(strings.TrimSpace(c.URL))
	if err != nil || parsed.User != nil || strings.ContainsAny(c.URL, "?#") { // The text may have a secret.
		return location{}, errors.New("the bucket's URL is malformed or has a user name, a query or a fragment, " + expected + `; in PREFIX write %23 for "#", %25 for "%" and %3F for "?"`)
	}
	bucket, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	isHTTP := parsed.Scheme == "https" || parsed.Scheme == "http"
	if !isHTTP || parsed.Hostname() == "" || bucket == "" {
		return location{}, fmt.Errorf("the bucket's URL is %q, %s", c.URL, expected)
	}
	if prefix != "" {
		prefix += "/"
	}
	return location{parsed.Scheme + "://" + parsed.Host, bucket, prefix}, nil
}

func (c Config) findCredentials() (aws.Credentials, error) {
	credentials := aws.Credentials{AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey}
	if cmp.Or(c.AccessKeyID, c.SecretAccessKey) == "" {
		credentials = aws.Credentials{
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		}
	}
	credentials.AccessKeyID, credentials.SecretAccessKey = strings.TrimSpace(credentials.AccessKeyID), strings.TrimSpace(credentials.SecretAccessKey)
	if !credentials.HasKeys() {
		return credentials, errors.New("the bucket needs both access_key_id and secret_access_key, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	return credentials, nil
}
