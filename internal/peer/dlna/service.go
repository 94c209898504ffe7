package dlna

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/anacrolix/dms/soap"
	"github.com/anacrolix/dms/upnp"
)

const maxRequestSize = 16 << 10

// service is one UPnP service. Its description and its answers derive from the same table of actions.
type service struct {
	name    string
	actions []action
}

type action struct {
	name            string
	inputs, outputs []argument
	// call returns one value for each of outputs.
	call func(inputs map[string]string) ([]string, error)
}

// argument has the name and the type of its state variable.
type argument struct{ name, variable, dataType string }

func (s service) getType() string { return "urn:schemas-upnp-org:service:" + s.name + ":1" }

func (s service) describeLocations() upnp.Service {
	return upnp.Service{
		ServiceType: s.getType(), ServiceId: "urn:upnp-org:serviceId:" + s.name,
		SCPDURL: "/" + s.name + "/description.xml", ControlURL: "/" + s.name + "/control", EventSubURL: "/" + s.name + "/events",
	}
}

func (s service) addRoutes(routes *http.ServeMux) {
	locations := s.describeLocations()
	routes.HandleFunc("GET "+locations.SCPDURL, s.serveDescription)
	routes.HandleFunc("POST "+locations.ControlURL, s.serveControl)
	routes.HandleFunc("SUBSCRIBE "+locations.EventSubURL, serveSubscription)
	routes.HandleFunc("UNSUBSCRIBE "+locations.EventSubURL, func(http.ResponseWriter, *http.Request) {})
}

func serveSubscription(response http.ResponseWriter, request *http.Request) {
	var id [16]byte
	rand.Read(id[:])
	maps.Copy(response.Header(), http.Header{"SID": {cmp.Or(request.Header.Get("SID"), upnp.FormatUUID(id[:]))}, "TIMEOUT": {"Second-1800"}})
}

// serviceDescription is upnp.SCPD, whose elements lack the names that the standard requires.
type serviceDescription struct {
	XMLName     xml.Name              `xml:"urn:schemas-upnp-org:service-1-0 scpd"`
	SpecVersion upnp.SpecVersion      `xml:"specVersion"`
	Actions     []actionDescription   `xml:"actionList>action"`
	Variables   []*upnp.StateVariable `xml:"serviceStateTable>stateVariable"`
}

type actionDescription struct {
	Name      string                `xml:"name"`
	Arguments []argumentDescription `xml:"argumentList>argument"`
}

type argumentDescription struct {
	Name      string `xml:"name"`
	Direction string `xml:"direction"`
	Variable  string `xml:"relatedStateVariable"`
}

func (s service) serveDescription(response http.ResponseWriter, _ *http.Request) {
	description := serviceDescription{SpecVersion: upnp.SpecVersion{Major: 1}}
	for _, action := range s.actions {
		described := actionDescription{Name: action.name}
		for index, argument := range slices.Concat(action.inputs, action.outputs) {
			direction := "in"
			if index >= len(action.inputs) {
				direction = "out"
			}
			described.Arguments = append(described.Arguments, argumentDescription{argument.name, direction, argument.variable})
			if !slices.ContainsFunc(description.Variables, func(variable *upnp.StateVariable) bool { return variable.Name == argument.variable }) {
				description.Variables = append(description.Variables, &upnp.StateVariable{SendEvents: "no", Name: argument.variable, DataType: argument.dataType})
			}
		}
		description.Actions = append(description.Actions, described)
	}
	writeXML(response, http.StatusOK, description)
}

// responseEnvelope has fixed prefixes, which some televisions compare as text.
type responseEnvelope struct {
	XMLName       xml.Name `xml:"s:Envelope"`
	Namespace     string   `xml:"xmlns:s,attr"`
	EncodingStyle string   `xml:"s:encodingStyle,attr"`
	Body          struct {
		Result *actionResult
		Fault  *fault
	} `xml:"s:Body"`
}

type actionResult struct {
	XMLName   xml.Name
	Namespace string `xml:"xmlns:u,attr"`
	Outputs   []soap.Arg
}

type fault struct {
	XMLName xml.Name    `xml:"s:Fault"`
	Code    string      `xml:"faultcode"`
	Text    string      `xml:"faultstring"`
	Detail  *upnp.Error `xml:"detail>UPnPError"`
}

type actionRequest struct {
	Body struct {
		Action struct {
			XMLName xml.Name
			Inputs  []soap.Arg `xml:",any"`
		} `xml:",any"`
	}
}

func (s service) serveControl(response http.ResponseWriter, request *http.Request) {
	envelope, statusCode := responseEnvelope{Namespace: soap.EnvelopeNS, EncodingStyle: soap.EncodingStyle}, http.StatusOK
	var call actionRequest
	err := xml.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestSize)).Decode(&call)
	if err == nil {
		envelope.Body.Result, err = s.callAction(call.Body.Action.XMLName.Local, call.Body.Action.Inputs)
	}
	if err != nil {
		envelope.Body.Fault, statusCode = &fault{Code: "s:Client", Text: "UPnPError", Detail: upnp.ConvertError(err)}, http.StatusInternalServerError
	}
	response.Header()["EXT"] = []string{""}
	writeXML(response, statusCode, envelope)
}

func (s service) callAction(name string, arguments []soap.Arg) (*actionResult, error) {
	index := slices.IndexFunc(s.actions, func(action action) bool { return action.name == name })
	if index < 0 {
		return nil, upnp.InvalidActionError
	}
	inputs := map[string]string{}
	for _, argument := range arguments {
		inputs[argument.XMLName.Local] = strings.TrimSpace(argument.Value)
	}
	values, err := s.actions[index].call(inputs)
	if err != nil {
		return nil, err
	}
	result := &actionResult{XMLName: xml.Name{Local: "u:" + name + "Response"}, Namespace: s.getType()}
	for position, output := range s.actions[index].outputs {
		result.Outputs = append(result.Outputs, soap.Arg{XMLName: xml.Name{Local: output.name}, Value: values[position]})
	}
	return result, nil
}

func returnConstants(values ...string) func(map[string]string) ([]string, error) {
	return func(map[string]string) ([]string, error) { return values, nil }
}

// newConnectionManager has the required actions, for a server whose only connection is number 0.
func newConnectionManager() service {
	connectionID := argument{"ConnectionID", "A_ARG_TYPE_ConnectionID", "i4"}
	return service{"ConnectionManager", []action{
		{"GetProtocolInfo", nil, []argument{{"Source", "SourceProtocolInfo", "string"}, {"Sink", "SinkProtocolInfo", "string"}}, returnConstants("http-get:*:*:*", "")},
		{"GetCurrentConnectionIDs", nil, []argument{{"ConnectionIDs", "CurrentConnectionIDs", "string"}}, returnConstants("0")},
		{"GetCurrentConnectionInfo", []argument{connectionID}, []argument{
			{"RcsID", "A_ARG_TYPE_RcsID", "i4"}, {"AVTransportID", "A_ARG_TYPE_AVTransportID", "i4"}, {"ProtocolInfo", "A_ARG_TYPE_ProtocolInfo", "string"},
			{"PeerConnectionManager", "A_ARG_TYPE_ConnectionManager", "string"}, {"PeerConnectionID", connectionID.variable, "i4"},
			{"Direction", "A_ARG_TYPE_Direction", "string"}, {"Status", "A_ARG_TYPE_ConnectionStatus", "string"},
		}, returnConstants("-1", "-1", "", "", "-1", "Output", "OK")},
	}}
}
