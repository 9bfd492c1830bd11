package keyspace

import "bytes"

const (
	// NamespaceRoot starts the keys of all etcd namespaces. The prefix of one namespace adds its region, a slash,
	// its ID as 16 lowercase hexadecimal digits, and a slash.
	NamespaceRoot = "~cutline/etcd/"

	namespaceIDDigitCount = 16
)

// FindNamespacePrefix returns the prefix of the namespace that holds key, or nil.
func FindNamespacePrefix(key []byte) []byte {
	remainder, isUnderRoot := bytes.CutPrefix(key, []byte(NamespaceRoot))
	if !isUnderRoot {
		return nil
	}
	_, remainder, _ = bytes.Cut(remainder, []byte("/"))
	if len(remainder) <= namespaceIDDigitCount || remainder[namespaceIDDigitCount] != '/' {
		return nil
	}
	if len(bytes.TrimLeft(remainder[:namespaceIDDigitCount], "0123456789abcdef")) > 0 {
		return nil
	}
	length := len(key) - len(remainder) + namespaceIDDigitCount + 1
	return key[:length:length]
}
