package bucket

import (
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ListAfter implements changelog.Storage.
func (s *Storage) ListAfter(ctx context.Context, directory, previousName string) (names []string, err error) {
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + directory + "/"), StartAfter: new(s.prefix + previousName)}
	for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages(); {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := pages.NextPage(pageContext)
		if cancel(); err != nil {
			return nil, s.wrapError("list", directory, err)
		}
		for _, object := range page.Contents {
			if name := strings.TrimPrefix(aws.ToString(object.Key), s.prefix); name > previousName {
				names = append(names, name)
			}
		}
	}
	return names, nil
}
