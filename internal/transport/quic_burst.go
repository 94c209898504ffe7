package transport

import "time"

// Write passes data to quic-go in bursts that its pacer sends at once, at times that all streams share.
func (s *quicStream) Write(data []byte) (total int, err error) {
	const burstBytes = 12 << 10
	for {
		count, err := s.Stream.Write(data[total:min(total+burstBytes, len(data))])
		total += count
		if err != nil || total == len(data) {
			return total, err
		}
		time.Sleep(time.Until(time.Now().Truncate(maxReadInterval).Add(maxReadInterval)))
	}
}
