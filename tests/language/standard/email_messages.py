import binascii
import email
import email.policy
from email.message import EmailMessage

message = EmailMessage()
message["Subject"], message["To"] = "Grüße", "Ann <ann@example.org>"
message.set_content("Zählung\n", cte="quoted-printable")
print(message.as_string())
read = email.message_from_string(message.as_string(), policy=email.policy.default)
print(read["subject"], read["to"].addresses[0].domain, read.get_content())
print([binascii.a2b_qp(text, header=True) for text in (b"a_=41=\r\nb", b"==41", b"=4", b"=zz=")])
