package server

import (
	"net"
	"os"
)

// ownHosts returns the machine's name and addresses, if the address on which the gateway listens does not say where it runs.
// `quorate ok-to-stop` tells by them whether the gateway stops with a machine.
func ownHosts(listen string) (hosts []string) {
	if host, _, _ := net.SplitHostPort(listen); host != "" && !net.ParseIP(host).IsUnspecified() {
		return nil
	}
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil // It then counts as one that may run anywhere.
	}
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && (network.IP.IsGlobalUnicast() || network.IP.IsLoopback()) {
			hosts = append(hosts, network.IP.String())
		}
	}
	if name, err := os.Hostname(); err == nil {
		hosts = append(hosts, name)
	}
	return hosts
}
