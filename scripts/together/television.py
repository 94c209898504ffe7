"""A DLNA client. It must run in a router's namespace."""

import html
import re
import socket
import urllib.parse
import urllib.request

import observe

SERVICE = "urn:schemas-upnp-org:service:ContentDirectory:1"
SEARCH = f'M-SEARCH * HTTP/1.1\r\nHOST: 239.255.255.250:1900\r\nMAN: "ssdp:discover"\r\nMX: 1\r\nST: {SERVICE}\r\n\r\n'
BROWSE = f"""<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><u:Browse xmlns:u="{SERVICE}">
<ObjectID>{{}}</ObjectID><BrowseFlag>BrowseDirectChildren</BrowseFlag><Filter>*</Filter><StartingIndex>0</StartingIndex>
<RequestedCount>0</RequestedCount><SortCriteria></SortCriteria></u:Browse></s:Body></s:Envelope>"""


def find_control_url() -> str:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as search:
        search.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("192.168.1.1"))
        search.settimeout(2)
        search.sendto(SEARCH.encode(), ("239.255.255.250", 1900))
        location = str(re.findall(r"(?i)location: *(\S+)", search.recv(2048).decode())[0])
    path = re.findall(r"(?s)ContentDirectory:1.*?<controlURL>(.*?)<", observe.fetch_url(location).decode())[0]
    return urllib.parse.urljoin(location, str(path))


def list_titles(control_url: str, container: str = "0") -> list[str]:
    headers = {"SOAPACTION": f'"{SERVICE}#Browse"', "Content-Type": "text/xml"}
    with observe.HTTP_CLIENT.open(urllib.request.Request(control_url, BROWSE.format(container).encode(), headers), timeout=4) as response:
        listing = html.unescape(response.read().decode())
    children = re.findall(r'<container id="(.*?)"', listing)
    return [*re.findall(r"<dc:title>(.*?)<", listing), *(title for child in children for title in list_titles(control_url, child))]
