package shortcut

import "hash/crc32"

// crossed is what has crossed the TCP socket in one direction, before the shortcut was opened.
type crossed struct {
	count int64
	head  []byte
}

// proof is the CRC-32 of the first so many bytes. It shows that no proxy has come between the ends.
type proof struct {
	length   uint16
	checksum uint32
}

func (c *crossed) extend(data []byte) {
	c.count += int64(len(data))
	c.head = append(c.head, data[:min(len(data), provenBytesMax-len(c.head))]...)
}

func (c *crossed) proof() proof { return proof{uint16(len(c.head)), crc32.ChecksumIEEE(c.head)} }

func (c *crossed) bearsOut(p proof) bool {
	return int(p.length) <= len(c.head) && crc32.ChecksumIEEE(c.head[:p.length]) == p.checksum
}
