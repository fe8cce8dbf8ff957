package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"quorate/internal/auth"
	"quorate/internal/config"
)

// configure writes a process's configuration. Its paths are relative where they can be, so that it may be moved.
func (f *Folder) configure(p Process) error {
	var cfg, defaults config.File
	switch p.Role {
	case auth.Control:
		control := f.Plan.control()
		control.Data, control.Advertise = f.Plan.stored(p.Name), p.Address(p.Port)
		control.Listen, control.PeerListen = p.listen(p.Port), p.listen(p.SecondPort)
		cfg, defaults = control, config.DefaultControl()
	case auth.Node:
		node := config.DefaultNode()
		node.Data, node.Listen, node.Advertise = f.Plan.stored(p.Name), p.listen(p.Port), p.Address(p.Port)
		node.Zone, node.Machine = p.Zone, f.Plan.machineLabel(p)
		cfg, defaults = node, config.DefaultNode()
	case auth.Gateway:
		gateway := config.DefaultGateway()
		gateway.Listen, gateway.BehindProxy, gateway.TokenKey = p.listen(p.Port), f.Plan.BehindProxy, tokenKey
		gateway.Zone = p.Zone
		if f.isEnrolled() {
			gateway.Follow = followFile
		}
		gateway.SSH.Listen, gateway.SSH.HostKey = p.listen(p.SecondPort), hostKey
		if gateway.LFSStore = f.Plan.LFSStore; gateway.LFSStore != "" && !f.Plan.BehindProxy {
			gateway.SSH.HTTPURL = f.Plan.url(p)
		}
		if f.Plan.https() {
			gateway.HTTPS.Cert, gateway.HTTPS.Key = "https.crt", "https.key"
		}
		cfg, defaults = gateway, config.DefaultGateway()
	}

	common := cfg.Common()
	common.Name, common.State = p.Name, f.Plan.stored("state", p.Name)
	common.Metrics = fmt.Sprint("127.0.0.1:", p.MetricsPort)
	if config.Loopback(p.Host) {
		common.Metrics = p.listen(p.MetricsPort)
	}
	common.TLS = config.TLS{CA: trusted, Cert: "tls.crt", Key: "tls.key"}
	for _, control := range f.Plan.Of(auth.Control) {
		common.Controls = append(common.Controls, control.Address(control.Port))
	}
	text, err := config.Format(cfg, defaults)
	if err != nil {
		return err
	}
	return writeFile(f.ConfigFile(p), fmt.Appendf(nil, "# Run with: quorate %s --config FILE\n\n%s", p.Role, text))
}

// introduceControls adds the added controls to the files of the earlier processes.
func (f *Folder) introduceControls() error {
	var controls []config.Member
	for _, p := range f.Added() {
		if p.Role == auth.Control {
			controls = append(controls, config.Member{Name: p.Name, Address: p.Address(p.Port), PeerAddress: p.Address(p.SecondPort)})
		}
	}
	if len(controls) == 0 {
		return nil
	}
	for _, p := range f.Plan.Processes[:f.saved] {
		text, err := os.ReadFile(f.ConfigFile(p))
		if errors.Is(err, fs.ErrNotExist) {
			continue // The process is retired.
		} else if err != nil {
			return err
		}
		text, err = config.AddControls(text, controls)
		if err != nil {
			return fmt.Errorf("%s: %w", f.ConfigFile(p), err)
		}
		if err := writeFile(f.ConfigFile(p), text); err != nil {
			return err
		}
	}
	return nil
}

// control returns the settings that all controls share.
func (p *Plan) control() *config.Control {
	cfg := config.DefaultControl()
	cfg.Groups, cfg.Replicas = cmp.Or(p.Groups, cfg.Groups), cmp.Or(p.Replicas, cfg.Replicas)
	cfg.TrustDisks, cfg.InitialNodes, cfg.Peers = p.TrustDisks, len(p.Of(auth.Node)), map[string]string{}
	for _, control := range p.Of(auth.Control) {
		cfg.Peers[control.Name] = control.Address(control.SecondPort)
	}
	return cfg
}

// stored returns the path of a folder that a process writes, as its configuration gives it.
func (p *Plan) stored(parts ...string) string {
	return filepath.Join(cmp.Or(p.Root, "../.."), filepath.Join(parts...))
}

// listen returns the address to bind. A machine's name may lead to an address that it cannot bind, as behind NAT.
func (p Process) listen(port int) string {
	host := "0.0.0.0"
	if ip := net.ParseIP(p.Host); ip != nil && (ip.IsLoopback() || ip.To4() == nil) {
		host = p.Host
	} else if p.Host == "localhost" {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}
