package certificate

import (
	"os"
	"path/filepath"

	"software.sslmate.com/src/go-pkcs12"
)

// WritePKCS12 writes the certificate and its key to path, encrypted with password, in the format that
// browsers import. It does not replace an existing file.
func (c *Credentials) WritePKCS12(path, password string) error {
	encoded, err := pkcs12.Modern2023.Encode(c.KeyPair.PrivateKey, c.KeyPair.Leaf, nil, password)
	if err != nil {
		return err
	}
	return writeFile(filepath.Dir(path), filepath.Base(path), string(encoded), 0o600, os.Link)
}
