package quorumline

import (
	"os/exec"
	"strings"
	"testing"
)

func TestOnlyAnEncryptedKeyIsCalledEncrypted(t *testing.T) {
	for convert, isEncrypted := range map[string]bool{
		"echo '# UNENCRYPTED'; cat":               false,
		"openssl pkey -aes256 -passout pass:word": true,
		"openssl ec -aes256 -passout pass:word":   true,
	} {
		issue := exec.Command("sh", "-ec", `
			openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -subj /CN=a -out service.pem
			cp service.pem authority.pem; (`+convert+`) <key >service.key`)
		issue.Dir = t.TempDir()
		if output, err := issue.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		_, err := LoadCredentials(issue.Dir)
		if (err != nil) != isEncrypted || err != nil && !strings.Contains(err.Error(), "passphrase") {
			t.Errorf("%s: %v", convert, err)
		}
	}
}
